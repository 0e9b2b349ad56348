# A server whose disk hangs counts as a vote

**Fixed.** Failed calls. Found by an outside tester.

**How it shows.** One of three servers takes 9 s to sync. `status` names the slow disk, yet says that another server can be lost. A second server's restart doesn't wait its turn, and most puts fail while it is away.

**Cause.** `Node.Health` and `Node.Needed` count any server that sends heartbeats, and those need no disk.

**Fix.** `node/voters.go` is now the one judge of who can vote, for `status`, `/readyz?whole=now`, `restart` and a restart's turn. It counts out a server that is down, unreachable or silent, a copy that is catching up, a seat that a silent newcomer may get, and two members that don't hear each other.
A server also gossips that its disk is hung while a sync takes 2 s, or 0.5 s if that disk has been found sick. That doesn't depend on its neighbours' disks, as sickness does.

We didn't count out every disk that is sick. One that is 100 ms late still votes in time, and would hold up every restart.

**Cost.** A cluster with such a disk is not settled, and `theseus restart` waits.

**What is left.** A bare SIGUSR1 still goes ahead after 20 s, so that a whole cluster can be stopped. Plain `/readyz?whole` stays 200 once it has been so, because Kubernetes would otherwise take every pod out of its service. A disk that nothing writes to isn't tested.
The plan has its own rule for sick servers.

**Test.** `TestAServerWhoseDiskHangsIsNoSpareVote` and `TestMembersThatCannotHearEachOtherAreNoMajority`, in the simulator, each with a planted bug.
