# The simulator held a disk to a consent that it had lost, once that proposal was chosen

**Fixed,** in the simulator. The servers were right, and no write was lost. Found by a soak of the simulator.

**How it showed.** One seed of 3,650, in a build with one more throw of the dice, failed with "s3 drops shard 0 while e8[5 4 3] may still need it".
s3 had left the shard, dropped its copy, made a new one and proposed to join again. Its disk then went back to when it still had the first copy. It caught up as one without a seat, and two members told it that the copy could go.
In the 126 ms before the drop, another member finished the proposal. No server yet knew that it was chosen.

**Why nothing can be lost.** The copy was the one that the members had already released, and every acknowledged write was on a majority of them. The new configuration counts s3 only once it says that it is filled.
It never does: a server that finds itself in a view without a copy retires its disk, and so does one whose old copy [has missed deletes](old-disk-forgets-its-consent.md). The shard has then lost one disk, the one that went back.
A loss needs another disk of the same configuration before the replacement, which is outside [promise 2](../../docs/conditions.md#2-durable).

**Cause.** The oracle [excused such a disk](../test-changes.md#a-lost-consent-stays-lost-when-another-server-finishes-its-proposal) while the proposal could still be chosen, and not from the choice until the disk heard of it. The server can't tell those apart.

**Fix.** The excuse now lasts until the server has a view with that configuration, or consents again. It covers only the very members and epoch of the lost consent.

**Not done.** The members' answers to the catch-up did name the accepted proposal, so s3 could have kept its copy. But a proposal may be on its way and in no answer, so the case would remain, and the copy may be unfit for the seat anyway.

**Test.** `TestADiskMayDropItsCopyBeforeItHearsThatAForgottenProposalIsChosen` fails with the old oracle, in the same words. It goes on until the disk is replaced and the object is read, and requires that a disk with its consent still can't drop.
