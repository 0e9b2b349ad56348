# A second recovery merged copies that were older than they looked

**Fixed.** An acknowledged add was undone, and a place served part of a transaction. Both were leads ([one](orphan-brings-back-given-up-put.md), [two](forget-merges-given-up-copy.md)), and were then shown on real processes.

**How it showed.** A recovery gives up a put of 100 and ten payments. A server that has them returns when the shard has lost its majority again.

| its copy | then | what clients read |
| --- | --- | --- |
| has a damaged record: amnesia, a set-aside disk, or an orphan | `recover` | 100, though a running server had the add that made the counter 2 |
| the same | `recover` holds the shard back, and the lost servers return | accounts of -11, 110 and 1, which should add up to 0 |
| is sound, and is drained into one orphan with a later member's | the same | -11, 10 and 1 at first, and -12, 111 and 1 after a payment of 1 |
| the same, after a collection of tombstones | a truthful `forget` | a payment that had been given up |

**Causes.** A copy of unknown age was merged. An orphan mixes places from both sides of a recovery, and a member took those in before the proof, and later voted with them. A fence made such an orphan look new.

**Fix.** Three rules, none of which acts before a shard's first recovery. What they leave out goes to `lost+found/`.

- A copy with no record is as new as the view if the view names its server. Any other counts as old (`reconfig.Dated`).
- While a member survives, a shard with transactions leaves out an orphan that may have anything from before a recovery (`staysOut`), as `forget` did.
- Such an orphan reports the age of its oldest source, whatever its fence (`asOf`).

| option | verdict |
| --- | --- |
| Leave out every copy of unknown age | A member with amnesia is the common case, and its writes would lose their places |
| An orphan keeps places apart, as it does plain objects | Better, since the later commits would keep their places. But it must first load and save the commits that only a proposal has. Not tried |
| Prove first, and merge afterwards | It needs a second copy on the heir |

**Cost.** In a shard that has been recovered before, a later write that only such a copy has is under `lost+found/`, and not in its place. If the only member left is a stand-in, that may be most of the shard.
An orphan that has taken in any set-aside disk counts as such a copy in a shard with transactions, also under `forget`. As the last copy it proves no place whole, so the shard is held back.

**Wrong guesses.** With one lost server back, the snapshots were right, and the tear showed only after the next payment, or with both back.
And a fence seemed harmless, since its scenes passed. But the tests' `collectTombstones` named no space, so the bank had never had one.

**Tests.** `TestACopyWithNoRecordUndoesNoUpdate`, `TestPlacesAreWholeWhenServersReturnAfterASecondRecovery` and `TestForgetTakesNothingThatWasGivenUpFromAnOrphan`, each of whose cases fails without the fix.
The last is stricter than it was, as it now makes the fence that it meant to. The scripted `TestACopyWithNoRecordIsGivenUpUnlessTheViewNamesItsServer` has the first rule.
A case of `TestAnOrphanMixesNothingThatWasGivenUpWithALaterCopy` required that any disk of unknown age be merged, which was the bug. It now requires that of a member's disk.
No Spin model or simulator seed covers the rules, and no test hands a mixed orphan on.
