# What had been given up, and what became of it

The outside review of `0160ef0` listed the tests that had been loosened, and the documents that had been narrowed, after a failure.

## Tests

| change | outcome |
| --- | --- |
| `0ec07d5`: after any lost record, the simulator overwrote every counter before it required listings | [Fixed for a finished update](bugs/lost-record-stops-listings.md). It now looks at the members' disks, and overwrites only an object whose own proposal is lost under an open ballot. That was 51 seeds in 8,000, and 307 lost a record on every disk. A handover still gets the promised 30 s for such a value |
| `a453444`: nothing bounded a page's work | A test does again |
| `78874e3`: only unordered clients met faults | `test/faults -ordered` runs the default client |
| seeds with lone damage had no reboots | A quarter of them now have. The rest still require every such write to be retracted |
| the operator excused any waiter beside two dead members | Only one that some server's plan has picked. Without that, seeds 2820 and 4445 failed, on [the known cost](old-disks.md#what-it-costs) |
| `checkCaughtUp` compared only versions | A copy that votes must also know the configuration that its disk knew before it went back |
| `awaitCatchUps` | Reviewed, and it was too loose: one server's wait for a dead member gave every other more time. Each now has its own minute, which only its own wait restarts |
| `574817d`: three tiny limits are lifted before writes must succeed | Kept. It did so only in `TestBootstrapUnderFaults`, as the seeds already did. A bounded queue must refuse when it is full, and these hold one to six entries. Without it seed 43 has a write refused as unavailable |
| `574817d`, `bcfd6e2`: the idle check may wait for a round of GC, and two more minutes under tiny limits | Kept. No system copies more than 12 kB in a minute at 200 bytes a second. Every server must still go quiet, and no promise says when. None of 8,000 seeds needed the two minutes |
| `ae64581`: the progress check waited out a stalled disk | Now only if the seed's clocks are a second or more apart, or wild. That is promise 5's exception |
| `ca064a5`: orphans may store a value whose tombstone their server once dropped | Kept. An orphan is another server's copy, so the old check blamed it for what it never knew. No read goes to it, and only a recovery may give it a vote, which is checked |
| `acdcd77`: cutting all files short had three right outcomes | The disk must be set aside again |
| `TestRecovery` made no racing writes | The switch that stopped them is gone. Half the seeds also write every object between the loss and the recovery, and a lost shard must refuse. Writes to lost shards end before `recover` runs |
| the rollback tests' extra write and 5 s sleep | Kept, as those tests require that a peer's ledger has the disk set aside. The cases that they avoid have tests with neither step: `TestAnOldDiskOutwaitsAPausedPeer` and `TestAnOldDiskCatchesUpBeforeAnyRead` |
| `fc32939`: an unwatched object stays for 9 s under load | Reads, listings and watches that begin later have it swept at once, and a Redis subscription is such a watch. Room could tell, and [that is fixed](bugs/overdue-objects-keep-room.md). The promise now says that the servers' own counts may lag |

## Documents

| commit | what was given up | now |
| --- | --- | --- |
| `25f594b`, `909898d` | a lone damaged write displaces the older version | [Restored](bugs/known-lone-damaged-write.md): the object gets its value back when the absent member returns. [Open](bugs/lone-damaged-write-after-power-cut.md) after a power cut |
| `0ec07d5` | a lost record fails reads and listings | Restored for a finished update, and for [an interrupted one](bugs/lost-open-record-stops-listings.md) once every member is up |
| `754b55c`, `b9e5a16` | `recover` drops a newcomer's or an orphan's data | [Restored](bugs/known-recover-drops-orphan.md): no copy is thrown away. Values that come back late go to `lost+found/` |
| `df8b511` | an old disk votes once its peers seem unreachable | [Restored](old-disks.md): no timeout ends its wait. Stands for a machine that is resumed with its memory behind a cut, which nobody can tell from a pause |
| `d0803b2`, `bb80673` | the empty version, and clocks that are wrong by seconds | Stands. No answer is wrong. After reboots it would cost [a third sync in every write](retrying-writes.md) |
| `59924bc`, `b54a42f`, `a9546b3` | watchers may miss the second | Stands when CPU is short, as it must for any system if enough objects fall due at once. [One other cause](bugs/expiry-late-after-update.md) is fixed |
| `2595999` | a shard behind with its tombstones moves slowly | Those words have gone, but a drain may still not fit its notice. [Its pace now counts objects](bugs/core-drain-pace-ignores-objects.md). The drain of 58 s has not been run again |
| `f507c9c`, `dbac42c` | no quota; pings are for a firewall; p99 rises in a flood | All stand. A quota and a limit on pings could be built, and have not been |
| `001c1c8` | five copies need 3.5 to 5.1 s to replace a vote | [Sizing](../docs/sizing.md) now has the later 1.9 to 2.5 s. Its table assumes 1.75 s, and it now says what the difference costs |
