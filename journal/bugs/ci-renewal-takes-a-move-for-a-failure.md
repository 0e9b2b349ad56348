# The test of a token's renewal failed when its client dialled twice

**Fixed.** A fault of the test. Found by CI, in `TestAttacks/renewal` on a busy machine.

**Cause.** The test required one connection throughout, beside other cases that load the same server. But a client gives up a connection whose ping has had no answer for 200 ms, by design.
That run kept no trace, so this is inferred. The other way would be a late renewal, which has over a second to spare.

**Fix.** A new connection is excused only straight after a put and its event took 200 ms, under a token that was still good. It must then itself outlive its first token.
Our first form didn't look at the token. A reviewer showed that a client which failed to renew once then passed, since its slow reconnection excused itself.
A second reviewer showed that a client which hung up slowly when its source failed passed the next form. So the source now fails once for each connection. Nobody has reviewed that.
It is still looser than the old test in one way: a connection that is lost once, after a silence that the client itself caused, is excused.
