# After a recovery, an object with a damaged value could not be overwritten for 20 s

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** The only survivor had a flipped bit. From a second after `recover`, puts of that object failed for about 20 s, though a put is the cure that the runbook gives.

**Cause.** A repair began while a newcomer still lacked the version, and ended when that had taken the tag alone and become the second member. The survivor took what it had shown earlier for a sign that the write never finished,
and withheld the object in order to [retract](../damage.md#the-write-never-finished-retraction) it. Two members have no quorum without one. The retraction's own survey rightly got nowhere, and gave up after 20 s.

**Fix.** A repair counts only those who were members when it began. It costs nothing: a later repair hears the newcomer.

**Test.** `TestAValueThatIsDamagedAfterARecoveryCanBeOverwritten`, in the simulator.
