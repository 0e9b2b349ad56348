# A member that forgave a disk could let two twins take one seat

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** By review of [the forgiving of a disk that has caught up](caught-up-disk-refused-late.md), and then in a scene, where one member admits both twins. The wrong answer itself is by reasoning, since the simulator removes a twin before it votes.

**Cause.** Twins can't both join a shard, because each needs a majority of it to check its disk, and the member that those majorities share admits only one. That rests on the member's ledger.
But a twin that had caught up in some other shard, on the far side of a cut, was forgiven by that member. Both could then consent, take the seat, and make a quorum with a different member each.
The models of a catch-up need no ledger, but they have one server for each disk.

**Fix.** Only a server that has no seat forgives. It is then like a new server, whose ledger is empty, and on which no twin's consent can rest.

A disk that goes back twice was never at risk. A witness vouches for no disk that has gone back, so it catches up each time, and a mark from the start of its catch-up or later still counts.

**Cost.** A server with a seat [again sets aside](caught-up-disk-refused-late.md) a disk that it saw further on, even if that disk has caught up since. To the disk's shards that is a death, and beside another it needs `recover`. Nothing is lost.

**Tests.** `TestAMemberDoesNotForgiveATwin` and `TestARelayRefusesADiskThatGoesBackAfterItsCatchUp`, which catch two planted bugs.
