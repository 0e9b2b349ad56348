# What `recover` must know before it acts

**The problem.** A forced view overrules every other, and the server that is asked makes it from its own. If that one is old, the servers that
the shard has since moved to drop their newer copies. On a real cluster, [11 objects of 20 went back](bugs.md#recover-threw-away-data-that-a-stopped-server-still-had).

| option | |
| --- | --- |
| Only tell the operator to start every survivor first | Not enough: one slip loses data that nobody accepted losing. Kept as advice |
| Refuse while a server that holds a shard is neither running nor named (`55904a8`) | Too little alone. Asked again just after that server started, it lost 7 to 11 objects of 20, in 4 runs of 4 |
| And wait a fixed time after any server starts | The window was under 0.7 s, but this would make data depend on a clock. Not built |
| **And first hear the views of every running server** (`ecce1b4`) | Chosen. All 20 objects were kept in 4 runs of 4, after a wait of 0.3 to 0.5 s |
| Merge an overruled copy into the recovered shard when it returns | The only one that also saves a newcomer nobody has heard of. But values would change long after the recovery, outside any write, and it needs a safety argument of its own. Not built |

**The cost.** An unrelated server that is down must be started, or named as lost, before any shard can be recovered. One that gossip calls
running but that doesn't answer makes `recover` refuse, and name it.

**Still open.** What only a stopped newcomer has is dropped if no running server ever heard of it ([promises](../docs/promises.md#after-a-majority-is-lost)).
