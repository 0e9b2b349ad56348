# Seeds that lose a majority

**The problem.** Testers, and not the simulator, found most bugs of recovery. No ordinary seed lost a majority. The tests that did had oracles of their own, with plain objects only, and switched the others off.

Now [any seed's mix](../internal/lab/sim/disasters.go) can lose a majority up to three times, and [every oracle starts afresh](../internal/lab/sim/eras.go) from what the heirs have.

## Options

| option | verdict |
| --- | --- |
| Add counters, the bank and the clock to `TestRecoveryAfterRecovery` | Each would need a second oracle, weaker than the first |
| Recover only between storms, as `TestRecovery` does | Three of the four bugs of recovery below need a call or a fault that spans the command, or a wrong clock during it |
| **Begin an era in the oracle at the step that forces a view** | Chosen. The operator is one more actor, and may be interrupted, lied to or cut off |
| Give disasters to a share of the ordinary seeds | Such a seed costs three times as much, and would thin out the catches of every planted bug. They have a range of their own, and `TestDisasters` runs 300 |

Seeds from 8,000,000,000 have counters, the bank, the cluster clock, collections, old disks, drains during the outage, and lost servers that return.
Those from 8,500,000,000 add homes, survivors that go back as the majority is lost, survivors that are down, and slow heirs. They can show the two open bugs, so CI doesn't run them.

## What is required

- No server that could be known to be lost has a seat, and each copy with a seat has saved its recovery.
- Every heir has the best version that a surviving disk had **at the moment of the loss**. So a copy that is dropped during the outage counts.
- No heir has a version that an earlier recovery gave up, if a later one survived.
- A copy that was left out goes only when each of its plain values is elsewhere, replaced or saved.
- A place is whole, or held back.

A place is also judged again after its proposal has been written off. An inexact verdict on a history now fails its seed, and none has.

## What was found

| bug | seeds |
| --- | --- |
| [A retried put undoes a later write](bugs/retried-put-undoes-write-after-recover.md) | 6 of 400 |
| [A founder's copy undoes a later write](bugs/given-up-founder-undoes-write.md) | 1 of 400 |
| [Proposals never retire](bugs/recovery-ahead-keeps-proposals.md) | 1 of 800 |
| [An heir that crashes sets its disk aside](bugs/heir-crash-sets-disk-aside.md) | 1 of 3,000 |
| [An heir's first reads miss what it has placed](bugs/heir-reads-before-sync.md) | 1, of some thousands |
| Since fixed: [a slow heir repeats an update](bugs/slow-heir-repeats-update.md) | 2 of 600 worse ones |
| Since fixed: [an only heir's disk goes back](bugs/only-heir-goes-back.md) | 1 of 1,500 worse ones |

Eight planted bugs cover the three rules of [eras](eras.md), and the release of copies. The first seed to catch each was between the 1st and the 334th.

At `f84ebdee`, and again after the fix of [a lone heir's split](bugs/lone-heir-splits-cluster.md), the same 4 of the first 500 worse seeds fail. Their traces were only read.

| seed | what the trace shows |
| --- | --- |
| 8500000012 | An update is applied twice across a recovery. [It was since traced](runs/soaks.md#a-worse-disaster-and-a-lost-proposal) to [a slow heir](bugs/slow-heir-repeats-update.md) |
| 8500000360 | The oracle expects a version that only one disk had synced, and that disk was wiped |
| 8500000393 | The oracle can't explain a commit from an outdated proposal, in a place that was held back and then released. That fits [a bug that was since fixed](bugs/outdated-proposal-hides-versions.md) |
| 8500000488 | A server forces a view and crashes in the same step. The simulator's operator didn't repeat the command, and [now does](runs/soaks.md#more-seeds-with-disasters) |

## Checks that asked for more than is promised

Each failed seeds at first. All are confined to recoveries.

| check | why it yields |
| --- | --- |
| A configuration marks every stand-in | Heirs have been made equal, so one that stood in lacks nothing that another has |
| A write has one tag, and an update one version | If the recovery lost the first, a retry takes effect once in what remains |
| A copy that is on a disk at the loss survives | Not if it had asked the members for its release before that |
| A survivor's version is served | If gossip hid it from the command, it need only be saved |
| The accounts add up to zero | They keep their sum, after an operator has let a torn place go on |
| A refused transaction has no effect | A survivor's proposal may have it, while only the lost majority knew of the refusal |
| A place's listing is true of some moment | One that began before the recovery is in neither era |
| A condition fails on a state since the recovery | A call that began before it may have failed between two commits of the inherited proposal |
| A collected object stays deleted | An earlier era fills the gaps if no whole copy survives |
| Reads show only what two regions hold | Heirs in one region [show what they have](shown.md). Their writes are still held to it |

## What these seeds leave out

- Damaged values, twins, set-aside disks and forged retries. Spaces are all made before the first loss.
- Rival recoveries, and lost servers that go on serving. A lost server returns only when every other knows of the recovery, and never if it is a quorum by itself.
- Answers that are delayed from one era into the next. The network loses them.
- `forget` while a shard rests on a disk that has gone back, and one wrong wall clock, which as the only heir's would be no minority.
