# A leaver's vote log was sent once, or not at all

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** In 1 simulated seed of 3,732, a write ended as unknown with no death.

**Cause.** A retry counts a former member as missing unless its [vote log has been handed on](retrying-writes.md). That was one message, which could be lost.
And a member that was voted out during a slow restart sent none, since it was muted when it heard.

**Fix.** A leaver already asks the members whether they have installed the new configuration, until a majority has. That question now follows the log, and the answer says whether the log is still awaited. If so it is sent again, a bounded number of times.
A muted leaver sends its log when it is woken, unless its disk was unproven: an old disk can't say how much it has forgotten.

**Cost.** A leaver drops its copy one sync later. The answer uses a field that the message had, so older builds are only not sent the log again.

**Tests.** `TestALeaverWhoseLogIsLostSendsItAgain` and `TestAMemberThatIsVotedOutWhileItRestartsHandsOnItsLog`.
