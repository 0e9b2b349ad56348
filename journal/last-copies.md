# Nothing throws away what may be a last copy

**The rule.** Nothing deletes a disk, or says that one can be wiped, without evidence. The evidence must come from the disk's own cluster, and must cover values as well as copies:
a shard can have all its copies although none of them can read some value.

| what decides | its evidence |
| --- | --- |
| a server, deleting a set-aside disk or ending its drain | The disk's cluster is this one, every shard has its copies ([or a majority](bugs/store-set-aside-blocks-writes.md)), and each object on the disk has been read through the cluster (`server/aside/vouch.go`) |
| `init` | No server that it sees has objects on a set-aside disk (`node/former.go`) |
| `status SERVER`, of a stopped server | A running server remembers the id, or the folder names this cluster. No server names it, has a shard short of a copy, or has a value that it can't read |
| `drain` | The server's own word or the above, and that it has then stayed down for 2 s |
| the chart, with no persistent disks | Each new pod has seen every shard with all its copies, on servers that are staying |

**Damage that nobody has found yet.** The scrub takes an hour, so a server's count of damaged values can be too low. That doesn't matter for a stopped server.
Whoever took its seats has since copied every value, checking each, and keeps a durable mark for any that no peer could supply.

**A set-aside disk whose cluster can't be read** counts as this cluster's, as it does for `recover`. No `init` takes it in, so only a wrong `--join` beside that damage could misjudge it.

**What can't be promised.** A verdict is about the moment at which it is given. A server that somebody starts afterwards takes shards again, as a pod must.

**A suspicion that was dismissed.** A founder that is drained before it hears that the cluster has started exits 0, though shards name it. It has never voted, so every acknowledged write is on a majority of the others, and nothing depends on its disk.
Its seats are filled as after a death.
