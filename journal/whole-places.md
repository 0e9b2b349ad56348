# Proving a recovered place whole

**The problem.** Copies are pulled and merged object by object, and a commit leaves its proposal once a quorum holds it. So a survivor that was catching up had
[parts of transactions](bugs/recovery-tears-transactions.md), and `recover` served them.

## Telling which places are whole

The mark and the proof come from [the unreleased work](unreleased-work.md).

| option | verdict |
| --- | --- |
| Warn, as before | The place is served all the same |
| Doubt every place | It also stops what `--survive region` promises |
| A copy takes a place only as a whole | A stand-in would fetch a whole place before it could vote |
| The proposal has a digest of the place | It would cover set-aside disks too. But a blind put would need a read |
| A replicated object that says how far a place is stored | A pull would copy it before the objects that it vouches for |
| **A durable mark for gaps, and a look at the versions during the recovery** | Chosen |

[The mark](../internal/core/reconfig/gapless.go) says that a copy holds every commit that has left its own proposals. A copy that is down keeps it, since its proposals stand still too. A calm commit writes and sends nothing more.
Which places have gaps is kept in memory. After the merges, the first heir reads each source's tags and extents, and [chains them](../internal/core/rescue/proof.go).

A read could bring a far copy one version of a commit whose proposal it had missed. So it [first reads a quorum's proposal](../internal/core/reconfig/ahead.go).
An expiry doesn't wait for the far copy, which may so keep an overdue object and its mark. No read shows that object.

## What becomes of the others

| option | verdict |
| --- | --- |
| Don't restart the shard | As in the unreleased work. One place stops all its neighbours, and the release needs a new option |
| Move the place's objects to `lost+found/` | The place would read as empty, and its locks as free. Most unproven places are whole, so this would do more harm than the bug |
| Give it a proposal that can't be read, which already stops a place | The real one may be alone in having commits |
| **[A hold](../internal/core/update/hold.go), which `put-back` deletes** | Chosen. No data moves, and a false doubt costs only a wait |

A hold must not outlast a recovery that is abandoned, so it is only a marker until the view is forced. `recover` names the markers too, as it may ask an heir before the view arrives. With over 16 unproven places, one hold covers the shard, or an operator might have thousands to release. A name with no `{tag}` is never held.

The proof and the levelling of heirs take their ids from the merges before them. Otherwise each further call of a long recovery would begin them again.

## Checks

`spec/gapless.pml` models the mark for one survivor. The simulator checks the mark after each change to a disk, and knows every state that a place has had.
With a random majority destroyed in a storm, and a torn member spared if there was one, 1,200 seeds served 1,465 places, all whole. They held back 39 that were torn, and 107 that were whole.
With the home of a space that survives a region destroyed, 400 seeds served 498, and held back 10, all whole. Those were not traced. In the unreleased work such seeds had a second loss, or a far copy that was being replaced.

## Costs

- A whole place is held back if no survivor can prove it. So it is with only set-aside disks, a survivor that restarted while it had a gap, or a disk of an earlier release that has not met a majority since.
- A copy that finds a gap compares its shard with a majority's at once.
- A recovery reads every tag of each source once more. None of this has been measured.
