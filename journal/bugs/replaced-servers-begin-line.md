# Servers that had been replaced could turn the cluster's clock back

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock had a lead. Two servers of three died in turn, and were replaced. They came back behind a cut, one 4 s after the other. When the cut healed, the cluster's clock went back by their 24 s of downtime.
In the simulation it needs no lead, if the two have slow clocks. The cluster then dates objects by their time, and ends those early when it steps forward to its members' wall clocks.

**Cause.** Clocks are read in the handshake, before views are compared. So by its old views the first server heard a quorum, and began a [line of time](../clocks.md#lines-of-time). That was newer than the cluster's, which gave way.

**Fix.** A handshake gives the sum of the sender's epochs. A peer counts towards the quorum for a new line only once this server's sum has reached that. Of any majority that has been replaced, one member knows it.
The sum is taken once, so moves that go on meanwhile hold nobody up. It can hide a newer view only if this server has as many others that the peer lacks, and those spread within a second or so.

Servers that a recovery gave up know nothing of it, and may be a true quorum of their views. So a recovery [raises the number of the cluster's line](earlier-recovery-takes-clock-forward.md) by a million or more.

**Cost.** A new field in the handshake, which older releases ignore. At a cold start, a server that has missed moves takes its time from a peer, or waits up to a second more.

**Test.** `TestServersThatLostTheirSeatsBeginNoNewerLine` and `TestAHandshakeSaysHowNewTheViewsAre`.
