# A write with an `Idempotency-Key` started after its caller had hung up, and undid the next

**Fixed.** An acknowledged write was overwritten. Found by a tester of HTTP, on real processes.

**How it showed.** Two of nine servers froze for 3 s. A keyed write timed out, and its caller closed the connection and wrote a new value. Over half a second later the first write began: 21 of 21 times.

**Cause.** The look for a hang-up wrapped the handling of the key. So it came before the key's record was claimed, in another shard, which can take 5 s.

**Fix.** It is now the innermost layer, for every write over HTTP. It comes before the claim, and again before the write. Only the note of the outcome goes round it, since a repeat needs that whoever has hung up.

**Cost.** One more look at the socket for a keyed write.

**Test.** `TestAKeyedWriteDoesNotStartIfItsCallerHangsUpDuringTheClaim`.
