# A WebSocket that broke in mid-message applied an add that nobody sent

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** A client sent an add of 1 between two puts, and its connection broke in the second put. In half of the tries the counter got a random number.

**Cause.** The WebSocket library returns the bytes of a short read together with the error, and still masked. They completed the add. Over TLS, frames have no checksum of their own.

**Fix.** `webSocketConn` drops bytes that come with an error. It costs nothing. [The other ports](../refusing.md) were right.

**Test.** `TestAWebSocketThatBreaksInMidMessageInventsNoRequest`, in `internal/frontend/native`.
