# No client can steer a digest

**The problem.** Copies skip what has the same sum: a bucket in a warm-up, a fill or anti-entropy, and a page in the index of a place. A sum was the XOR of public
hashes of names and tags. A client chooses names and can foresee tags, so some thirty writes gave a sum any value, such as that of an empty copy.

| option | |
| --- | --- |
| Distrust a sum of zero, or add a count | A sum can be steered to any earlier value as easily, and overwrites change no count |
| A public hash whose sums can't be steered, such as LtHash | 2 KB for each bucket of each shard, in memory and in every comparison |
| A fresh key for each comparison | No secret to keep, but each fill would hash a whole shard while that shard is short of a vote |
| **A key that the servers share, and no client sees** | Chosen |

**The rule.** Every sum is made of SipHash-2-4 under a random key of 128 bits (`register/digest.go`). The name goes through the keyed hash too, since FNV's collisions are easy to find.
The key comes from the system's random source at `init`, and not from the node's own generator, whose seed shows in tags. It is in the cluster config on each disk, and travels only on the links between servers.
No status, log, metric or backup has it, or any sum.

The sum of nothing depends on the key as well. So sums under different keys never match, nor do a keyed sum and an older build's, and no message needs to say which key it used.
Servers that disagree only list more.

**Older clusters.** A server that finds no key takes a random one before it sums anything. Gossip carries keys, and the lowest wins (`node/digestkey.go`). A copy is then summed again in the background,
and uses its old sums until that is done. Two servers that both run an older build are open to the attack until one is upgraded.

**The cost.** Three SipHashes for each version that a copy takes in, and for each object at a start. During an upgrade from a build without a key, old and new servers compare their copies name by name.
The cluster config and gossip have one more field, which older builds ignore.

## Other hashes that a client can feed

| hash | why nothing is skipped wrongly |
| --- | --- |
| a salvage's check that its copy is unchanged | it is the same keyed digest |
| whether an abandoned warm-up has anything to keep | it compared the digest with zero, and now counts names |
| a name's shard, bucket, turn to expire, and place for advice | steering them only crowds one |
| the table of names, and the cache of names in `wire` | the names themselves are compared |
| a subject's known names | the hash has a secret seed |
| the sums of the directory and of the member list | no client's bytes go in |
| checksums of values and frames | they detect damage. Nothing is skipped because two are equal |
| a retried write's id | 108 bits of SHA-256 over the whole request. Nobody can match another's id. A pair of a client's own writes with one id would take about 2^54 hashes, and both would be its own. It has no key, since servers of any build must give a retry the same id |

**The tests.** The simulator has a client that steers sums under the keys that it could guess (`TestSteeredDigestsHideNothing`), and the same attack with the true key must succeed. In one seed in five, servers
start without a key in the middle of the storm, and every seed must end with one key. Five planted bugs take the key away, or keep it from spreading (`planted/bugs/digests.txt`).
