# After `recover`, one fast clock is believed against two right ones

**Fixed.** Lost data. Found by an outside tester.

**How it shows.** A power cut destroys two of three disks. The survivor starts with its clock two hours fast, and two empty servers with right clocks join. After `recover`, a lock of an hour is gone within seconds, and a rival takes it.

**Cause.** `Server.recoverShards` gives the clock the forced views. In those the one heir is a majority of every shard, so its wall clock is taken as sure. This is by reading.

**Fix.** Where wall clocks are a quorum only because a recovery has left shards fewer than three members, the clock asks for more ([start.go](../../internal/core/clock/start.go)). Every wall clock that it hears must agree, with a seat or without, and not all may have been fast before.
A clock that is set takes no step forward on such a vote. That was a second way in: a survivor that had the right time, and had ignored its own fast clock, leapt to it once it was the only member.

**Cost.** One wrong clock keeps the time in doubt until the shards have three copies again, or an operator confirms it.

**A lone survivor** with a newly wrong clock has nothing to compare it with, and was still believed. An heir that hears no other server now waits, if its wall clock is beyond the time that it had saved (`TestALoneHeirDoesNotBelieveAClockThatHasGoneWrongInAnOutage`).

**Test.** `TestARecoveryDoesNotConfirmOneFastClock` in the simulator, with a planted bug, and `TestALoneHeirDoesNotBelieveAClockThatWasFast`.
