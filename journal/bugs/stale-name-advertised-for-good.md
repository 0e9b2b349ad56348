# A server that starts before its name has moved advertises the old address for good

**Open.** Failed calls. Found by an outside tester.

**How it showed.** Two replacements each started 2 s before the name in `--advertise` was moved to them. `status` said that the data was safe. After the third server was killed, every get failed.

**Cause.** `mesh.New` resolves the name once, and gossip carries that address. Such a server works over the connections that it dials, but two of them never reach each other.

**Known fix.** Gossip the name and resolve it at each dial, or resolve it again and announce changes. Neither has been tried.

**Test.** `TestAnAdvertisedNameIsFollowedWhenItMoves`, which is expected to fail. It has one mesh and a fake resolver, and allows 3 s.
