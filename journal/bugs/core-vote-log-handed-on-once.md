# A leaver's vote log was sent once, or not at all

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** In 1 simulated seed of 3,732, a write ended as unknown with no death.

**Cause.** A retry counts a former member as missing unless its [vote log has been handed on](../retrying-writes.md). That was one message, which could be lost.
And a member that was voted out during a slow restart sent none, since it was muted when it heard. One that had slept through a handover would have named the wrong configuration as its last.

**Fix.** A leaver already asks the members whether they have installed the new configuration, until a majority has. That question now follows the log, and the answer says whether the log is still awaited, and of which configuration. If so it is sent again, a bounded number of times.
A muted leaver sends its log when it is woken, unless its disk was unproven: an old disk can't say how much it has forgotten.
`spec/departure.pml` models logs that come late, to some members or never, and from leavers that slept. It leaves out old disks, and servers that join again.

**Cost.** A leaver drops its copy one sync later. The answer uses a field that the message had, so older builds are only not sent the log again.

**The test that failed once.** `TestRestartsCloseTogetherFailNoOperation` once left three writes unknown under heavy load, and that run was not kept. This is the likely cause, but it is not proven.
Load stretches the gaps between its kills until a member is voted out before the next one stops. A simulated form of the test, with gaps of up to 1.5 s and restarts of up to 2.5 s, left a write unknown in 6 runs of 600 if muted leavers sent no log, and in 4 of 4,000 now.
The one of those that was traced has [a fix of its own](core-sleeper-forgets-its-votes.md).
On real servers and the older code, about 75 runs under load left no write unknown, except with three whole clusters on one core. One, beside ten busy loops on one core, failed two reads because the restarts took over nine seconds.

**Tests.** `TestAMemberThatSleptThroughTwoHandoversHandsOnItsLog`, `TestALeaverThatMissedAnInstallNamesItsLastConfiguration`, `TestALeaverWhoseLogIsLostSendsItAgain` and `TestAMemberThatIsVotedOutWhileItRestartsHandsOnItsLog`.
