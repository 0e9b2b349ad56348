# A server whose disk hangs counts as a vote

**Open.** Failed calls. Found by an outside tester.

**How it shows.** One of three servers takes 9 s to sync. `status` names the slow disk, yet says that another server can be lost. A second server's restart doesn't wait its turn, and most puts fail while it is away.

**Cause.** `Node.Health` and `Node.Needed` count any server that sends heartbeats, and those need no disk.

**Known fix.** Have one test of whether a server can vote within a call's time, which includes the age of its oldest unsynced write. Failover and warm-ups count votes by heartbeats too.

**Test.** `TestAServerWhoseDiskHangsIsNoSpareVote`, in the simulator, shows both false clearances.
