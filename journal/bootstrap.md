# Bootstrap

**The problem.** At first `init` made a cluster config, every founder accepted it for life, and then it started. That is safe, but
it is two-phase commit, and blocks like it. The soak found [both ways](bugs/earlier.md): a server bound to a cluster config that never
started, and a start that was lost with one disk. The remedy was to wipe servers by hand.

| option | why not |
| --- | --- |
| Only wait for a majority to record the start | Makes success true, but a founder that dies during `init` still blocks it for good |
| Let a second `init` go ahead without the missing founder | Two cluster configs that each hold some servers still block each other |
| Have servers of a stuck cluster config come back under new ids | They must first prove that it is stuck, over links that refuse other clusters |

**Choice.** Single-decree Paxos on the cluster config (`node/bootstrap.go`, `node/clusterconfig.go`). There is no membership yet to take
a majority of, so an `init`'s quorum is *every server that it can see*. Any two that see a server in common then start the same cluster config.

- An id is for life from the moment that a server knows that it has **started**, not from accepting it. Gossip and links
  hear of it only then. Before that the server has served nothing, so changing its mind loses nothing.
- A first `init` still needs every founder's disk. A later one that inherits its cluster config may do without some, if a majority of
  every shard's first members take part. The absent join when they are back, or are replaced like any dead server.
- `init` reports success once a majority of every shard has synced the start.

It costs one more round trip and sync. Two `init`s with no server in common found two clusters, as they always did.

**Checked** by three scripts and `TestBootstrapUnderFaults`, which runs only this phase, with about 20 inits among crashes, cuts,
deaths and gaps in gossip (`go test ./internal/lab/sim -run UnderFaults -bootstraps N`, 1.2 ms a seed). The old code fails its fourth seed; the new passed 500,000.

The simulator changed with it. It no longer wipes servers after a split `init`, and no longer spares the last server that knows of the
start if `init` reported success. If none did, and the storm took every such server, it now runs `init` again. None of 190,000 seeds came to that.
