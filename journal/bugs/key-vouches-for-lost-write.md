# A repeat under an `Idempotency-Key` succeeded, though a recovery had lost its write

**Fixed.** Wrong answer. It takes a recovery.

**How it showed.** One of three servers was cut off for 0.4 s beside adds over HTTP, and the other two were destroyed. After `recover`, every add was sent again.
Two of 102 were answered with 200 and a total of 1, four times each, though their counters were absent. A caller that had missed the first answer would have been told of a success after the recovery, for a write that was gone.

**Cause.** A key's record has the outcome, and is usually in another shard than its object. A repeat was answered from it before [the ticket's recovery](http-id-counts-twice-after-recovery.md) was looked at. How the survivor came to have the record and not the write was not traced. If only the object's shard is lost, it needs no luck.

**Fix.** A recorded success counts only if its ticket names the last recovery of the object's shard. Otherwise the repeat ends as unknown, as one with a ticket does. A recorded refusal stays true.

**What is left.** A server that has yet to hear of the recovery still answers from the record. That is [still open](sleeper-vouches-for-lost-write.md).

**Test.** `TestARepeatDoesNotVouchForAWriteThatARecoveryMayHaveLost`.
