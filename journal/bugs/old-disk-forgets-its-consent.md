# A disk that went back to a leftover copy could take a seat with it

**Fixed.** Wrong answer. Found by a soak of the simulator.

**How it showed.** In seed 1400107836 at `6181d9e3`, a server had left a shard, and was proposing to join it again when its disk went back to before it had dropped its first copy.
It caught up as one without a seat, and dropped that copy while its proposal was still on its way. That failed the simulator's check.

**Cause.** To drop the copy is harmless. If the proposal is chosen, the server finds that it has no copy and is replaced, as any disk is that has forgotten a consent.
But by reasoning from the seed, the proposal may be chosen before the drop. The old copy then took the seat, though it may have missed deletes whose tombstones are gone, and could bring those values back.

**Fix.** A copy without a seat notes in its catch-up whether it has missed such deletes. If a view then names it without its consent, the disk is retired, as a member's would be.
The check no longer expects a disk to honour a consent that it has lost by going back, [even if another server finishes the proposal](../test-changes.md#a-lost-consent-stays-lost-when-another-server-finishes-its-proposal).

**Later.** The note was kept in memory, so a second restart lost it. [Now it is saved](leftover-copy-restart-takes-seat.md).

**Test.** `TestALeftoverCopyThatMissedDeletesTakesNoSeat`.
