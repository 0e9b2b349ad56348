# Servers that `recover` had given up served their old shards before they found the cluster

**Fixed.** Lost data and wrong answers. Found by a tester of the operator's tools.

**How it showed.** A home's two servers were named in `recover`, and their old far copy was replaced. They were started again at new addresses. Their `--join` listed each other, and a name with one live address among stale ones.
For some seconds they gave stale reads, and acknowledged puts that could not be read afterwards. Nothing was cut.

**Cause.** A restarted copy waited only for its old members, and searched for a missing one only at its last address. A server that has any peer tries its seeds slowly, and at random. Even once gossip listed the cluster, no copy waited for its views.

**Fix.** A member counts as unreachable only after two more steps.

- If gossip lists no other live server, the search also tries every address of every seed (`gossip/search.go`).
- If it lists some after the search, one of those must give its views (`node/diskcheck.go`).

Both steps [were later widened](live-spare-ends-search-of-given-up.md). [A shard whose members all return together](whole-given-up-shard-serves-before-joining.md) made no search, until every restart did.

**Cost.** When every server restarts and a member stays away, a seed that is silent delays its shards for a dial's timeout, about 5 s. The member's own address did so already, unless it refused.
A tester timed the first put after such a restart, once each: 2.2 s before, 6.3 s with a silent seed, 10.3 s if its name also took 4 s to resolve, and 11.3 s with 301 silent addresses.

**Tests.** `TestASearchTriesEverySeed`, and `TestServersThatWereGivenUpHearWhomTheirSearchFinds` with a planted bug. The tester's scene no longer shows on real servers. The simulator's seeds have no such search.
