# A bad sector that may hide a commit keeps its server from starting

**Open.** Crash or hang. Found by the outside review.

**How it shows.** This is another case of [the crash loop](bug-store-bad-sector-crash-loop.md). A page of the log's tail always gives EIO, and it holds a commit's header or tags, or lies in or after the last commit. Every start exits, and changes nothing.

**Why it is open.** Taking the page for damage would drop the last commits, or set the disk aside. If the error was passing, such as an outage of storage that servers share, that would cost sound disks their votes.
A fix needs evidence that the error lasts, over several starts and while the rest of the disk works.

**Test.** `TestABadSectorUnderACommitsHeaderIsNotForEver` in `internal/store`, an expected failure.
