# The servers of a new cluster were taken into an old one

**Fixed.** Lost data. Found by a tester, on real processes.

**How it showed.** Both clusters had the same credentials, or none. One new server was given a retired server's address, to which the old cluster's `--join` still led. All three new servers were its members within 2 s, though their own `--join` named only each other, and `init` said "already initialised".
When they were thrown away, 26 to 31 of the old cluster's 64 shards had no majority, in 4 runs of 4.

**Cause.** Members try their seeds for good, and a server with no cluster joined whichever it heard of.

**Fix.** A server with no cluster hears only one that it has found at an address of its own `--join`, or that its disk names: by a vote in an `init`, or on a set-aside disk (`mesh/gossip/admission.go`).
The rule is applied to streams, packets, gossip about third servers, links, and the message that brings a cluster's config. A seed may join a cluster after it was first met, so a server that has turned a cluster away asks its seeds again. If that goes on for 10 s, its log says so.

| other options | verdict |
| --- | --- |
| Refuse only the old cluster's calls | A newcomer of the old cluster has the same stale `--join`, and no cluster yet. It would be let in, and bring the member list with it |
| Members stop calling seeds that have no cluster | The same newcomer gets through, and so do the calls of earlier releases |
| A name for each cluster, which must match | Safe only for those who set it, and a copied unit file has the same name |

**Cost.** An empty server is no longer found at its old address: its `--join` must lead to the cluster. That is felt by a first server that was started without one, and is later wiped.

**What is left.** A server whose own `--join` leads to two clusters joins either. One that is still waiting when the other cluster runs `init` can become a founder of that.

**Tests.** `TestANewClusterIsNotTakenIntoOneThatCallsIt` on real processes, and `TestAServerWithNoClusterIsNotTakenInByACaller` and `TestAServerFollowsItsSeedIntoACluster` in `mesh`.
