# A disk that was copied during a `recover` gave out that recovery's versions again

**Fixed.** Wrong answer. Found by a developer, by reading.

**How it showed.** A survivor's disk is copied after an interrupted `recover`. The command is repeated, the shard is used, and it is lost again. After a recovery from the copy, 15 had the version that 110 had had.

**Cause.** The heir keeps its nonce on disk, so that [a repeated command makes no rival view](repeated-recover-overrules-later-writes.md). The copy had that nonce, and so forced the same number, from which updates number their versions. Nothing tells a copy from an heir that has restarted.

**Fix.** A repeat needs only not to lose to the first view, so a higher view will do. An heir draws again in each start, and the nonce's highest byte counts its draws. Each raises the forced number by more than the random part can (`LeapTo`).
The server that is asked gets the nonce anew for each command, or it could force a lower view from one that it remembered.

**Not chosen.** To vary the versions by the time of the recovery. Members differ in that time, and must agree on the tombstone that follows an expiry.

**What is left.** Two recoveries from copies of one disk still collide once in 65,536 times, since nothing survives that knows of the first. After 255 draws in one view the nonce stays.

**Cost.** A round trip for each shard in each call of a long recovery. No format changes.

**Tests.** `TestNoVersionIsUsedAgainAfterARecoveryFromADiskCopiedDuringAnother`, `TestARepeatedCommandOverrulesNoWriteAfterARecovery` and `TestEachRecoveryAsksForTheNonceAgain`, with two planted bugs.
