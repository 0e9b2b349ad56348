# Half a text message kept a WebSocket open, beyond its token's limit and life

**Fixed.** Security. Found by a tester of security.

**How it showed.** A client ended its session with a bad frame, and then sent part of a text message. One token took all of a server's places for clients, and kept them after it expired.

**Cause.** On a text message the library starts a closing handshake, which reads the rest of the message with no deadline. `CloseNow` then finds it closing already, and leaves the socket open.

**Fix.** We close the socket ourselves, first.

**Cost.** None.

**Test.** `TestAWebSocketEndsWithItsSessionInHalfATextMessage`, in internal/frontend/native.
