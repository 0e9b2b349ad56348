# The simulator required a call to succeed at a server that was about to be refused

**Fixed.** Failed calls. Found by a soak of the simulator.

**How it showed.** Seed 930047460 failed at `3debda7f`: a write ended as unknown, although a majority was healthy. Its clocks were an hour apart, which proved to have no part in it.

**Cause.** The check was wrong, and not the system. A server's disk went back, and it caught up from its shard's members. The only server that had seen that disk get further held no seat, and was paused.
The two first met 5 ms after the check had given the write to the first. It was [refused](../old-disks.md), and stopped, so the write's relay was dead. A write whose only relay dies is rightly unknown.

**Fix.** Before the calls that must succeed, each disk that has gone back now meets every running server. No call is excused. With that change alone, the seed passes at `3debda7f`.

**Cost.** None.

**Test.** `TestAServerThatIsAboutToBeRefusedIsNotTakenForHealthy`.
