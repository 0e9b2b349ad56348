# Proving an advertised address

**The problem.** Links carry frames both ways, so a server with a wrong address works as long as its peers have right ones. The fault showed [only at a later death](bugs/own-name-advertised-as-loopback.md).
It had been met twice: a name that [had yet to move](bugs/stale-name-advertised-for-good.md), and one that led to loopback. A firewall, a wrong port and an address that is private to one region do the same.

| option | verdict |
| --- | --- |
| Refuse to start with a loopback name | Not built. It covers one cause of five, and must guess when loopback is meant. |
| Wait until some peer has dialled a link | Not built. A newcomer dials first, so nobody need ever dial it, and silence gives no reason. |
| Every peer dials each newcomer | Not built. It costs a handshake for each server, and each would have its own verdict, on which plans must agree. |
| **The server asks a few peers to dial it back** | Built, in `mesh/dialback.go`. One server has the verdict, with the peer's error, and gossips it. |

**Details.**

- Three peers of other regions are asked, and the server's own region only if none of those answers. One success is enough, and it takes two rounds of failures to say so.
- At first that was all, and a tester showed the cost: with new connections into one region dropped, its replacements waited for ever, where fifteen drains had ended before. With the excuse below, fifteen end again (one run of each).
  So a server is excused if a voting neighbour can dial it, and the far peers can't dial that neighbour either. It is then no worse a member. `status` still names it. With no such neighbour, it waits.
- A server with no copy stays `waiting` until it is proven. That one state already keeps away plans, invitations, new spaces, last copies and clients, in earlier releases too. The core needed no new state.
- A server that has copies stays live, since its votes are better than none. It says that it is stranded from everyone, which bars further seats, and `status` no longer calls the data safe.
- The question is a greeting that wants no server. An earlier release refuses it without an error of dialling, which counts as a success. So nothing is checked until the peers are upgraded.

**Cost.** Up to six handshakes at each start, side by side with the newcomer's request for the cluster. A newcomer whose far peers are cut off, and still in gossip, waits up to 7 s for them.
A replacement whose name still leads to the old machine now takes no shard until the name has moved.

**Not covered.** An address is proven once. A firewall that closes later is left to the probes and heartbeats. Nothing checks UDP, or `--public-host`.

**Measured.** In the tester's scene the first drain now keeps its shards. With the check taken out, both new tests on real servers fail.
