# Any server can take a last copy

## The problem

A server has one copy of a shard. When a shard had lost its majority, a draining server could hand its copy only to a server that had none. Two open bugs lost acknowledged writes that way:
the only other server was [a former member](bugs/former-member-refuses-last-copy.md), or [a successor that had restarted](bugs/restarted-successor-stays-behind.md). A third case, [a newcomer](bugs/consent-refuses-last-copy.md), had a pull of its own, which stopped at an unreadable value.

## The options

| option | verdict |
| --- | --- |
| Immutable archives in place of the merge, moved whole and combined by a pure function | Not built. By argument it removes 16 of 51 past bugs of rescue, and makes seven worse. A full server can't export, a copy of 1.5 GB takes 10 to 55 s against a notice of 30, and archives outlive tombstones |
| A second, read-only copy on a server | Not built. It needs a format, space accounting and a lifetime |
| Durable roles for a successor and its predecessor | Not built. It changes the format, and closes one bug of the two |
| **A former member's copy becomes an orphan; any other copy takes a late merge** | Chosen. No format changes, and the newcomer's pull is deleted |

## The rules

**A former member's copy becomes an orphan when it is offered a handoff.** It gives up its vote log and what it knows of tentative tags, which costs availability at worst. It keeps its fence only if it is whole.
The prototype required a stable view. We found no reason for that, and it would have left the bug in joint views. The prototype also forgot to end a reclaim that was under way, which would have held one of the server's slots for ever.

**A copy with a seat or a consent takes a late merge** (`rescue/late.go`), once every possible keeper has declined or been silent. It puts a version in its place only if the protocol could have brought it anyway:

- The source votes, and is a member or the server that this copy stands in for. A pull could have brought it. Without this case an empty stand-in would save a whole shard under `lost+found/`, as its floor refuses all old objects.
- Or the version passes the three guards of a late `Store`: the fence, the cutoff and the floor. They are durable, so nothing depends on who has restarted. A muted disk that is unproven may have forgotten them, and takes nothing this way. Nor does a shard that has been recovered since.

Whatever else is newer is saved under `lost+found/`, unless the ordinary rule of a merge shows that it was deleted. The prototype saved those too. The leaver calls its data safe only if everything is in its place.

**Records of updates** never travel in a `Store`, but an acknowledged update may need its proposal, so they are taken under the same guards. To copy a proposal is what any pull does. Writing one off (`update/lost.go`) needs only that every member ignores former members from a fence on, and the late merge obeys that fence. This is argued, and tried by the seeds, but not modelled.

**Shards without a keeper come last.** At first they took turns like any other, and an existing test showed 32 of them holding up a shard that had a keeper.

## What the model found

`spec/successor.pml` with `LATE` has a flush, a collection, and either disk going back: 94,585 states, and six planted bugs. The prototype took the source's range at its word. But a muted old disk hears of views that name it, so its range can pass a fence that its data is from before.
The first correction dated a muted source by its own fence. Writing the catch-up into the model showed that this is too little: a copy that has lost its seat is woken without pulling anything (`TRUST_WOKEN`). So only a member that votes is believed. Asking who else trusts such a copy found [a bug of the backfill](bugs/backfill-from-old-disk-undeletes.md).

The cost is that a former member which missed the last step of a collection has its values saved, where they could have been put in place.

## Making the simulator come here

Ordinary seeds never lose a majority, so 4,000 of them made a former member's orphan 33 times, and a late merge three times. But what must be safe is a handoff that was *not* needed, and that takes only wrong gossip.
One seed in seven now tells leavers that just one other copy is left (`sim/falselosses.go`). A storm is too short for a copy to miss a whole collection, so those seeds have a calm phase too, in which a member leaves with a lone write, and the others flush, delete and collect.

| of such seeds | reach |
| --- | --- |
| 52% | a former member's orphan |
| 26% | a member's late merge |
| 8% | a newcomer's |
| 11% | a value that is saved instead |

| planted bug | caught in one such seed of |
| --- | --- |
| no guards, or a former member is trusted like a member | 6 |
| no fence | 170 |
| no cutoff | 14. At first none of 1,500, and then about one in 1,000: the lone write's offer went to another member, or the newcomer's warm-up copied it. Our mark hid that, as it also counted flushes that found the write. It now comes just after the consent |
| an old disk is trusted, at either end | none of 1,500. The model and unit tests catch them |

One seed of the first 10,000 failed, and the new phase was at fault. It kept a twin running after the storm, when the simulator's operator begins to excuse servers, and the twin caught up. The ordinary next phase removes twins first, and now this one does.
A second failed on the oracle, which let an orphan drop only what a collected tombstone had deleted. This orphan dropped a former member's write that had never finished, and was under the members' `Collected`. No member can store such a write any more, so the oracle now allows that too.

`TestSalvageWithoutAKeeper` has the real loss: a storm ends with all but two servers destroyed, in whatever states those are. 3,000 seeds passed.

## What is left

- A stand-in that has yet to copy the shard refuses all old objects from a former member that it doesn't stand in for, and saves them. It is therefore asked last.
- A set-aside disk's values are never put in place by a late merge, only saved, so its server's drain goes on waiting for a keeper.

## An attack on real processes

A tester who didn't write this ran 88 random losses, each with some 250 objects that were put, added to, deleted or left to expire. The only other server was a former member, a newcomer that had died at some step, or a member that was behind.
Either server might restart or reboot, the taker might be killed in mid-handoff or drained in turn, and half of the recoveries were interrupted. Each object was then compared with its last acknowledged value.

- Whenever the leaver had called its data safe or exited 0, every object was right and `lost+found/` was empty.
- A member or newcomer that had rebooted never let the leaver say so. Where the leaver was then killed, each newer value was in place or saved, and its deletes could be lost.
- Eight runs of four false alarms each, with three and five copies under load, gave linearizable histories and saved nothing. Every drain ended once the cut had healed.
- `put-back` was run twice at once on each of 36 objects, with odd names, a value of 1 MiB and racing writes. It overwrote no later write.

The random runs found no bug. Reading found [one that takes two losses](bugs/second-loss-drops-left-out-copy.md). A full taker was not tried on real processes.
