# A long cut just after a log's delete or trim stopped its place for good

**Fixed.** A hang that outlasted restarts. Found by a tester of logs.

**How it showed.** A home with `--survive region` was cut off while a large log was being swept. After 12 minutes of that, with a 900-byte name, the place served no call again.

**Cause.** Every 10 s a new sequencer tried to retire the proposal. It didn't know that the proposal had a sweep, and added one of 24 KB. Nothing could leave without the far copy, so the proposal grew until peers dropped it.

**Fix.** A new sequencer sweeps only once the head of some unswept log has left the proposal (`earliestHead` in `core/update/log.go`). The first idea was to wait for the *latest* commit with a head. Then an earlier log's head could leave the proposal, and a further sequencer would never sweep that log.
The size of a proposal is now [bounded, and stuck places come back](expired-logs-stop-place.md).

**Cost.** After a takeover, the next sweep comes a round trip later.

**Test.** `TestAProposalWithASweepDoesNotGrowBehindACut`. Without the fix, the proposal grows from 150 KB to 420 KB in two minutes.
