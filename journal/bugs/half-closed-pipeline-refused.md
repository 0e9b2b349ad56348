# A Redis pipeline whose caller closes its side as it sends is sometimes refused

**Open.** Failed calls, with no loss and no wrong answer. Found by the tester of clients.

**How it shows.** A caller sends 80 to 120 KB of `INCR`, and closes its side at once. In about one pipeline in 50, every write after the 128th is *unavailable*. It needs no fault.

**Cause.** The kernel doesn't date a close, so `hangup.GaveUp` goes by the caller's latest packet. In two traces, the last 10 KB came about 44 ms after the rest, and another packet 24 ms after those. The tester saw such callers send a segment again. That looks like a close after 24 ms of waiting.

**Tried.** We had the server remember a close that it had seen come with the last bytes. The script still showed the bug in three runs of three, since the server doesn't look between those two packets. We took that out.

**Not tried.** The kernel counts segments with no data. If none has come since the socket was last seen open, the close came with bytes. That loosens a guard against lost data, and came too late to be tested as that needs.

**Test.** `TestALaterPacketDoesNotRedateAClose` is expected to fail. Its later packet is a window update, and not a segment sent again.
