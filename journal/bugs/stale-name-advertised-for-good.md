# A server that starts before its name has moved advertises the old address for good

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** Two replacements each started 2 s before the name in `--advertise` was moved to them. `status` said that the data was safe. After the third server was killed, every get failed.

**Cause.** `mesh.New` resolves the name once, and gossip carries that address. Such a server works over the connections that it dials, but two of them never reach each other.

**Fix.** The server looks its name up again: twice a second until a peer has dialled it, and in the end every 30 s. If the name has moved, it asks who is there. It follows only to itself, because the old machine sees the same move while it drains.
Behind NAT it may be unable to dial itself, so it also follows to a silent address, if no peer has ever got through at its present one. It then joins gossip again under a new name, since memberlist lets no live node move.

`status` also [counts out members that don't hear each other](hung-disk-counts-as-vote.md).

To gossip the name itself would have put a look-up before every dial, and an outage of DNS in the way of every repair.

**Test.** `TestAnAdvertisedNameIsFollowedWhenItMoves` and `TestAnAdvertisedNameIsFollowedOnlyToItsOwnServer`.
