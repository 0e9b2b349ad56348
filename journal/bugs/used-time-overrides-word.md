# A restarted server took the time that its own word had left behind

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock had a lead. A cut-off home ran on for a minute, and `confirm-time` left that minute out. Then one of the two servers that had the word died, and the other restarted and met the home.
It took the home's time: at once if the home had never stopped, and otherwise on a second word. A lock of 45 s was granted again after 4 to 8 s.

**Cause.** [Words were counted](time-left-behind-passes-for-current.md), but `latestUsed` ignored the count. It dropped a time that some shard's majority had reached only if a quorum's claims were below it, and one server is no quorum.

**Fix.** A time doesn't count as used if a server with a later word can't account for it, or if the server that reached it has had a word and runs by an earlier one (`stopLeftBehind`).
Taking a peer's time, an operator's word and an election by all members each ask `latestUsed`. The quorum's rule stays, for disks that have no count.

That alone turned a loss into a hang. When the dead server returned, it refused the median, which was the home's, and never looked at the one peer that had the word's time. So after a refusal it tries the peers that have missed no word (`clocksToTake`), as if it had heard those first.

**Cost.** Such a server waits for more servers or for a word, and what the home dated expires late.
With the fix or without, a home that was falsely named as stopped can leave the time in doubt while the dead server is missing.

**Tests.** `TestAWordOutlastsARestartBesideTheTimeOfACutOffHome`, and a planted bug. The second half of `stopLeftBehind` came from reading, and has no test of its own. The model in Spin wasn't extended.
`TestATimeThatAWordLeftOutIsNotElectedLater` now also runs on disks with no count, where only the quorum's rule helps.
