# A machine that was resumed from a snapshot passed every check

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** By reading. A machine that is resumed with its memory never restarts, and handshakes compared only its earlier starts. So even a peer that had seen it get much further let it vote.

**Cause.** A greeting has the progress with which its start began. The present progress would not do either, since a frame on another link can overtake the greeting, and an honest disk would be set aside.

**Fix.** The comparison is made at the other end. Each greeting says how far its sender has seen the receiver get. A server that never told that peer so much has gone back, and sets its disk aside. Commits that it has made since hide nothing.

**What is left.** Until then it can form a majority with peers that heard nothing from it after the snapshot. Neither it nor they can tell that from a pause, of which a resumed machine need not even know.
To rule it out, every operation would have to hear from every member. [The promises](../../docs/conditions.md#a-disk-that-has-gone-back-in-time) say so.

**Cost.** One more field in a greeting, which older builds ignore.

**Test.** `TestAResumedServerLearnsThatItHasGoneBack`, on real links with a made-up mark. No real machine was resumed.
