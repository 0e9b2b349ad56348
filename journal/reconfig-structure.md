# Roles, parts and messages in `reconfig`

**Decision.** A copy has one named role, which changes in one function against a table. `Shard` is a list of 20 parts that own their state.
Each kind of message is a type. The protocol does what it did before, and the records on disk are the same.

## The problem

The package had grown one fix at a time, and each fix had added a flag, a method and a second use for some field.

- To know what a copy *was*, a reader combined `warming`, `retiring`, `reclaiming`, `tooOld`, `muted` and `departed` with the record's `Since`, `Orphan`,
  `Amnesia`, `Consent` and `StandsInFor`, and with the view. Each caller did that in its own way, and nothing said which combinations could occur.
- Any of `Shard`'s 227 methods could touch any of its fields.
- One struct carried every message. `Partial` meant "I am a stand-in without the data", "I am behind you", "this disk has gaps" or "you may leave tombstones out".
  `Entries` in a page were unreadable values and recently written ones, mixed, and told apart by whether `Objects` had the name too.

| | before (c008a149) | after |
| --- | --- | --- |
| methods of `Shard` | 227 | 23 |
| the largest other type | | `local`, 56 small ones, of which half are in `state.go`; then `Puller`, 30 |
| message types | 1, with 22 fields, for 36 kinds | 38 (two kinds are new), with 11 fields at most |
| assertions in the core | 17 | 48 |
| scenarios | 8 | 25 |
| lines in the package, without tests | 4,376 | 5,327 |
| generated lines for the peers' protocol | 22,602 | 42,987 |

The last two rows are the price. They include a few features that arrived meanwhile.

## Roles

| option | why, or why not |
| --- | --- |
| Work the role out from the flags whenever it is asked for | It names the states, but there is no moment at which one changes, so nothing to assert. |
| Save the role in the record | That changes the disk's format, and an old disk would need the derivation anyway. |
| One list that includes "muted" | A muted copy can have almost any role, so the list would double. It is a second, small state: the *voice*. |
| **Keep the role in memory, and check it against the record** | Chosen. `become` checks the transition. `save`, now the only way to the disk, checks that role and record agree. So code that edits the record behind the role's back fails at once. |

Four flags became three roles. `tooOld` needed none: such a copy is simply *removed*, though the view still marks a stand-in for it.

An assertion must never depend on a message, or a peer could crash every replica. But a view is a message, and may skip any number of others.
So the table has every transition that a view can cause, even ones like *retiring* to *stand-in* that no seed has shown.
`TestAnyViewSuitsAnyRole` tries 15 starting points against 60 views. For the same reason three assertions were written and taken out again:
that a joint view has no acceptance (a catch-up copies one from a peer), that a proposal has members, and that a record has no `StandsInFor` without a vote (which I could not show for every old disk).

"Member" covers both halves of a joint view. Roles for *joining* and *leaving* would only repeat the view.

## Parts

Embedding the parts in `Shard` would have kept every call as it was, and so would have changed nothing. Instead a part is a field, and has pointers to the parts that it calls.
The order in `Shard` is one in which those pointers all lead upwards in the list. Three calls went the other way, and were turned round:

- Paxos wrote into the tombstone GC's round when phase 1 ended. The GC now gives it a callback.
- Paxos told the amnesia code of a majority's promise. It now remembers the first such configuration for whoever asks.
- A pull looked at the shard's `reclaiming` flag. That is now a property of the pull's gather.

What all parts need (the record, the copy, timers that end with the era) is in `local`, as `env` is in package `node`. It is still the largest type.
Packages in place of types would have let the compiler guard each part's fields, but `local` and the messages would then have been exported almost whole. So the boundary is a convention.

The old `viewState` had one real merit: replacing it forgot everything of a view, and nobody could miss a field. Now each part has an `endEra`, and somebody can.

## Messages

A struct for each family would have left `Ballot` meaning "mine" in one kind and "the one that beat yours" in another. With a type for each kind, a handler's signature says what it can read.
The wire has a `oneof`, and a test fills every field of every kind by reflection, since the simulator doesn't use the wire.
The simulator keeps the old numbers of the kinds, which decide what a seed loses.

Four things existed only for older builds, and are gone: a catch-up's skipping of steps for them, a `Hold` that could not leave tombstones out,
a page's fence hidden in another field, and a GC round's floor sent as a made-up tombstone. Disks may still have that tombstone, and it is collected like any other.

## How we know that nothing changed

`soak -digests` hashes each seed's whole trace. Every step was compared with its parent on 300 seeds. The steps for roles, messages, parts, the floor and the assertions were
also compared on the 3,000 or so worlds of the simulator's other tests, by the number and the times of their events. None differed. Two steps change the traces' text on purpose, and were compared by events only:
the floor's, and the one that adds roles to them.

## What went wrong

- The first split changed all 300 traces. The one that I read was the same until its very end, and then failed. The simulator looks for leaks by walking an idle node with reflection, and I had given each copy a callback to its shard.
  It counts callbacks. Parts held by value would also have been counted twice. The code changed, not the check.
- The scenario `death` said that a stand-in takes the dead member's seat. Once traces showed roles, it was plain that none ever had: gossip reports that death at once, and an ordinary newcomer warms.
  `stand-in` now shows the real thing.
- A script moved the methods, from a table of who owns what, and rewrote the planted bugs' quotes in the same pass. That took minutes. Landing it among other changes to the same files took three tries.

## Words

*Doubt* meant an unconfirmed clock, a tag taken without its value, a write's unknown outcome, and a merge's unknown delete. The last two are the field's *in doubt*, and stay.
The tag is now *tentative*. *Witness* is left to the count of a disk's commits, and *floor* to the horizon. A *bequest* is a *final log*, and a *legacy* a *predecessor*.
*Keeper*, *heir* and *pieced* have no usual word, and are in [the core's vocabulary](../internal/core/doc.go).
