# An orphan or a set-aside disk brought back a put that a recovery had given up

**Fixed.** An acknowledged add was lost, also under a truthful `forget`. It was [a lead](forget-merges-given-up-copy.md), and was then shown on real processes in six scenes of six.

**How it showed.** A counter is 1. A put of 100 reaches two servers, which a recovery gives up. An add then makes the counter 2. One of the old servers returns while the shard has no majority, so it can't save its values as a client.
Its disk is set aside, or it is drained into an orphan, alone or with a later member. After a second `recover` the counter was 100, though a running server had the add.
So it was after `forget`, if the orphan had both copies and tombstones had been collected since the recovery.

**Cause.** An update keeps the time of its base, so the put has the higher tag. Only a former member's copy was known to be given up, since an orphan recorded the age of its oldest source alone.
And a drain merged the two copies by tag before any command could choose between them. The later one's fence then made the mixture look new to `forget`.

**Fix.** A copy also has an upper bound on its age, `UpTo`. An orphan's record keeps that of its newest source, and each page carries it.

- A recovery leaves out an orphan or a set-aside disk that is known to be given up, as it does a former member.
- If a recovery lies between the two copies of a merge, the earlier one's values go to `lost+found/`, whichever came first (`rescue/givenup.go`).

| option | verdict |
| --- | --- |
| `recover` leaves out all that may be from before a recovery, as `forget` does | One line. But it would leave out the last member's writes with a mixed orphan, and `forget` had the bug in spite of that rule |
| An update from after a recovery beats any put in a merge | A put's tag doesn't say which recovery it came after, so a later, acknowledged put would lose too |
| An orphan refuses a copy from the other side of a recovery | The last member's writes might have nowhere to go |
| **An upper bound in the record** | Chosen |

**Cost.** If the only later copy is partial, as a stand-in's is, the values that it lacks are under `lost+found/`, and not in their places.

**What remained,** by reading. The first and the third were then [reproduced and fixed](second-recovery-merges-undated-copy.md).

- A copy of unknown age is merged as before. That is a disk that has lost its record, an orphan that an earlier release made, or an orphan that has taken in either.
- With no member left, a server that was given up may itself be the heir, and keeps its values.
- Sequenced places are still merged in an orphan, since the proof assumes that the heirs have all that the witnesses have. `recover` holds back what it can't prove.
  Under `forget`, the member's extent must disown the old commits. The place in the test stayed whole, with the fix and without, but only because the test had made no fence in its shard.

**Seen on the way.** A server that drains with an overruled set-aside disk, beside a lost shard, never reports a handoff. It keeps the disk until the shard serves. So an orphan of such a disk is tested only in a script.

**Tests.** `TestASecondRecoveryUndoesNoUpdateWithAGivenUpPut` and `TestForgetTakesNothingThatWasGivenUpFromAnOrphan`, each of whose cases fails without the fix, and the scripted `TestAnOrphanMixesNothingThatWasGivenUpWithALaterCopy`.
No Spin model or simulator seed covers the rule.
