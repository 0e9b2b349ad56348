# A WebSocket that broke in mid-message applied an add that nobody sent

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** A client sent an add of 1 between two puts, and its connection broke in the second put. In half of the tries the counter got a random number.

**Cause.** The WebSocket library returns the bytes of a short read together with the error, and still masked. They completed the add. Over TLS, frames have no checksum of their own.

**Fix.** `webSocketConn` drops bytes that come with an error. It costs nothing. [The other ports](../refusing.md) were right.

**Test.** `TestAWebSocketThatBreaksInMidMessageInventsNoRequest`, in `internal/frontend/native`.
For a while it couldn't fail: reads had shrunk from 16 KiB to 4, so its cut fell in a later read than the add's end. It now cuts 100 bytes after the add, and also fails if the add arrives whole. With the fix undone it failed 30 times of 30.
