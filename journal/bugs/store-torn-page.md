# A torn page could destroy a commit that had been acknowledged

**Fixed.** Lost data. Found by the outside review.

**How it showed.** By reading, and then in a test. A commit began in the page in which the one before it ended. A disk that loses power while it writes may spoil that whole page, and the earlier commit then passed for torn, and was dropped.
In a power cut, both servers that had acknowledged a write would be doing that at once.

**Cause.** The padding at the end of a commit was written over by the next.

**Fix.** Each commit begins on a page of its own. The format is the same, since readers skip what lies between frames.

**Cost.** No more is written to the disk, but the log grows by 2 KB more for each commit on average, and 4 KB at most. The cleaner gets that back.

A start still writes its last commit again in place. A power cut that tears that very write is one server's loss of its last commit, which peers make up for.

**Test.** `TestATornPageCostsNoEarlierCommit`, in `internal/store`.
