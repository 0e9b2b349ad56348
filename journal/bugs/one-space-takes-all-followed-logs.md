# One space can take all of a server's followed logs

**Open.** Failed calls. Found by a developer.

**How it shows.** Not seen on real servers. This is what [`dark-home-holds-up-other-followers`](dark-home-holds-up-other-followers.md) left.

**Cause.** The limit is one count for the whole server (`watch/logfeed.go`).

**Proposed fix.** Give each space a least share, as watched places have.

**Test.** `TestOneSpaceCannotTakeAllFollowedLogs` is expected to fail.
