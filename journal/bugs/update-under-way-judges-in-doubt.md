# An update that waited behind a cut took a lock by a time that was denied

**Fixed.** Wrong answer. Seen on real processes after [the previous fix](word-beside-cut-off-member.md), whose test had no call under way at the heal.

**How it showed.** Five servers had a lead, and clients at each kept trying 24 locks of 12 s in each of two spaces. One region ran on behind a cut. The other two servers resumed on an operator's word, granted locks, and restarted as the cut healed.
Three of 167 grants came 8 to 9 s after the one before, all within 0.1 s of the heal. An earlier run of that scene had passed, as did four of similar ones.

**Cause.** The handshake did put the later time in doubt before any vote. But an update was checked for confirmed time only as it arrived. Those that had been waiting for a quorum then got one, and judged the locks.

**Fix.** A sequencer checks again as it decides, and so does a place's. It refuses only if the value is overdue, so a brief doubt fails no other call.

**Found beside it.** The first two by reading, and then shown in the clock's own simulation:

- `confirm-time` counted the missing servers as a shard's majority only if they were one of both configurations of a handover. They may not have heard that it began, or have seen it end, so either now counts.
- A server with no seat in the default space neither denied nor disputed a time, though it votes on another space's locks. Any peer now denies. That costs a wait only at a server that hears no shard's majority.
- If a word took over 2 s to be saved, the client sent it again with its old reading. The operator was told that a clock was wrong, though the word had been taken. That was so in three runs of three, just after a start. The server now waits until the deadline, and then says that the outcome is unknown.

**What held.** Three servers on one core were paused at random, for 0.1 to 0.9 s at a time, for 45 s. None of 3,738 pairs of calls with a time to live failed, and none of 3,751 at `fe4c0029`. A pause moves the timer and the wall clock alike, so the limit of 100 ms doesn't apply.

**Tests.** `TestUnconfirmedTimeJudgesNoUpdateThatWasUnderWay`, `internal/core/clock/seats_test.go` and `TestAWordThatIsSlowToBeSavedIsNotRefused`. The first covers a place too. `spec/word.pml` has the recheck, the handover and the server with no seat, each as a planted bug. The slow word is only a wrong message, which no model expresses.
