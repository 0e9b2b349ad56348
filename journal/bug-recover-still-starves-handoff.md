# With several newcomers, `recover` made a draining survivor send its data twice at once

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The last member of 16 shards was draining, with 200 MB on a link of 20 Mbit/s, and three new servers. `recover` was still running when the notice ran out after 150 s, and about a fifth of the objects were gone. Without `recover` all were saved.

**Cause.** The handoff gave way to [the recovery's merge](bug-recover-drops-orphan-of-drainer.md), got no answer, and began again at another server. Overdue pages were asked for again so soon that the repeats filled the link.

**Fix.** The target answers a handoff from a recovery's merge of the same copy (`shareRecoverysMerge`), and the handoff keeps that merge going. It ends with it if the source's digest is as it was at the first page. A page that is overdue is asked for less and less often.

**What is left.** With more shards, much of that link is still wasted. In one run each, 1,922 of 2,000 objects survived with 256 shards. With 2,048 shards 1,098 did, against 418 before.

**Cost.** A page that is lost again and again is asked for every 10 s, and no longer every 2 to 6. `Merge` and the first `Page` use a field that they had left empty.

**Tests.** `TestARecoveryKeepsALeaversLinkToItself` in the simulator, with a planted bug, and `TestAHandoffEndsWithARecoverysMergeOnlyIfItsCopyIsTheSame`. No test covers the longer wait.
