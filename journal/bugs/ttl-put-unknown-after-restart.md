# With one member dead, a restart leaves puts with a time to live unknown

**Open.** Failed calls. Found by a tester of known issues.

**How it shows.** 13 to 24 of 1,600 puts through three restarts, in 4 of 4 runs. This is what [an earlier fix](ttl-put-unknown-after-one-death.md) left.

**Cause.** By reading: a coordinator's vote for an unchecked date counts only once the date is checked (`register/dating.go`), and that is known only in memory.

**Proposed fix.** Keep the vote and its mark across a restart. The retry can check the date against the write's own start, which it carries.

**Test.** `TestPutsWithATimeToLiveSurviveARestartBesideADeadServer` is expected to fail.
