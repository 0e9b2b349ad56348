# After a recovery with two heirs, an acknowledged write was retracted

**Fixed.** Lost data, and a wrong answer. Found by a tester of the fixes.

**How it showed.** Two of five members survived. One had missed a write, and the other couldn't read it. Seconds after `recover`, reads gave the older value, `status` called the data safe, and the log said that
the write "was never acknowledged". If the cause was an I/O error and no server was spare, the bytes were given up after 10 s, so the value stayed lost when the error passed.

**Cause.** A write is [retracted](known-lone-damaged-write.md) if the members that lack it meet every majority, and of two members one does. That rests on every finished write being on a majority.
But a recovery only names its heirs, and copies nothing between them. Until the next handover, either may be alone in having a write.

**Fix.** `Config.Disproves` says when the members' lack of a write shows that it never finished. It never does in a configuration of two members since a recovery. A retraction, the giving up of a refused value and the poll of a doubt all ask it.
So reads of the object fail until it is written or the value can be read. The next handover puts the tag on a majority, and saves the older version under `lost+found/`.

**Cost.** While a shard that has ever been recovered has two members, a damaged write that really was unfinished is not retracted either. A listing that covers the object fails until the shard has had a handover or the object is written.
An I/O error holds up that handover, as it does with one heir. No format or message changes. An heir of an older release still retracts. The Spin models have no recovery, and are unchanged.

Heirs are [now made equal](../eras.md), so that each has the tag, however many there are (`TestThreeHeirsRetractNoAcknowledgedWrite`).

**Tests.** `TestARecoveryWithTwoHeirsRetractsNoAcknowledgedWrite` in the simulator, and `TestARecoveryWithTwoHeirsServesNoOlderValue` on real processes.
