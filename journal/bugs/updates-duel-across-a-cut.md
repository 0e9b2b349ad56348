# Across a partial cut, rival sequencers starved each other

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** Two members couldn't reach each other, and the third reached both. With a client adding at each, some adds took half of their timeout, however long that was, and some failed.

**Cause.** Each of the two had a quorum, and took the other for dead. So each answered the news that it was outbid with a new ballot, at once. Only the router's last hedge got an update through.

**Fix.** A sequencer that is outbid by a member that it can't reach yields for a second. It gives its updates back to the router, which sends them through a member that reaches the winner.
An update may be sent to any number of members, so no answer depends on this.

**Cost.** None without a cut. With one, the two still take turns about once a second, and the slowest add of the test takes 1.4 s.

**Test.** `TestRivalUpdatesEndAcrossAPartialCut`.
