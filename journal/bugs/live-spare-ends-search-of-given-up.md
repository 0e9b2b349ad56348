# A spare that returned with given-up servers let them serve their old shard

**Fixed.** Lost data and wrong answers. Found by a tester of fixes.

**How it showed.** The scene was that of [the bug before it](given-up-servers-serve-before-joining.md), with a third server in the lost region that had no seat. In four runs of five there were stale reads, and as many acknowledged puts were lost: 2 to 78.

**Cause.** That fix took any live server for a witness of the present. But a server with no seat is live as soon as one peer has checked its disk. So the search skipped the seeds, and the spare's old views ended the wait.

**Fix.** The rule no longer judges whom to believe. The first search always tries every seed, and every server that is live afterwards must give its views.

**Not chosen.** To ask only servers that have seats would trust one whose own shards are just as old. To wait a moment for further answers would rest on a timeout.

**Cost.** It falls only on a restarted server whose shards still name a member that gossip has given up. A silent seed now delays it by about 4 s even beside live servers. A server that gossip lists, and that it can't reach, delays it by up to 30 s, as a member did already.
The fix's tester cut one such link beside a dead member: the shards that needed the restarted server's vote stopped for 31 to 34 s in five runs, against 5 to 6 s before. We keep that, as the bug lost data.

**Tests.** `TestASpareThatReturnsWithThemEndsNoSearch`. `TestASearchTriesEverySeed` used to require that a live server ends the search, which was the bug.
