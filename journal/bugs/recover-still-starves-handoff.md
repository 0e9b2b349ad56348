# `recover` made a draining survivor send its data several times over

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The last member of 16 shards was draining, with 200 MB on a link of 20 Mbit/s, and three new servers. `recover` was still running when the notice ran out after 150 s, and about a fifth of the objects were gone. With 2,048 shards, four fifths were.

**Causes, and their fixes.**

1. The handoff gave way to [the recovery's merge](recover-drops-orphan-of-drainer.md), which began from nothing. Now a recovery waits for a handoff's first attempt.
2. A handoff that got no answer meanwhile began again at another server. Now the target answers it from the recovery's merge of the same copy (`shareRecoverysMerge`), and the handoff keeps that merge going. It ends with it if the source's digest is as it was at the first page.
3. The recovery followed the handoff through the shards, and read each again. Now the handoff begins with the last shard, so every copy is safe when the two meet.
4. A third to a half of the bytes were pages that had been asked for twice, since a small shard ends before it has learned how slow the link is. Now a server's shards learn that together (`rescue/pagetimes.go`), and an overdue page is asked for less and less often.

In one run each with 16, 256 and 2,048 shards, all 2,000 objects survived. The survivor logged that they were safe within two minutes. The bytes alone need 83 s.

**Cost.** `recover` still reads what the handoff has sent, and now does so afterwards. In two of those runs it had not ended with the notice, and had to be run again.
A lost page is asked for again after up to 10 s, and no longer 6. `Merge` and the first `Page` use a field that they had left empty. An older server ignores it, and the copy is then read again.

**Tests.** `rescue/slowlink_test.go`, `TestAHandoffEndsWithARecoverysMergeOnlyIfItsCopyIsTheSame`, and `TestARecoveryKeepsALeaversLinkToItself` in the simulator, with a planted bug.
