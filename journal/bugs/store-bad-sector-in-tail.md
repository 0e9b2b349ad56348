# A bad sector that might hide a commit kept its server from starting

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** This is another case of [the crash loop](store-bad-sector-crash-loop.md). A page of the log's tail always gave EIO, and it held a commit's header or tags, or lay in or after the last commit. Every start exited.

**Cause.** Taking the page for damage sets the disk aside. If the error is passing, such as an outage of storage that servers share, that costs sound disks their votes. So no error was ever taken for damage.

**Fix.** If the log has every commit that [the witness](../old-disks.md) saw, the page hides nothing that was acknowledged, and the start goes on.
Otherwise the start fails, and notes the page in a file (`store/badsectors.go`). The fifth in a row waits 10 s, tries once more, and sets the disk aside. A start counts only if other pages of the tail
can be read, at most 256 can't, and the note can be written and read back past the page cache. No commit is ever dropped for an I/O error. `recover` reads the set-aside disk around those pages.

**Cost.** Such a sector costs the server its votes, like any other damage to the tail, and it needs something that starts it again. An error that has all these marks on a majority, and then passes, leaves their shards to `recover`.

**Tests.** `TestABadSectorUnderACommitsHeaderIsNotForEver`, and `badsectors_test.go`, in `internal/store`.
