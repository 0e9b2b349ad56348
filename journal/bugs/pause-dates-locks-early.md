# A server that was paused dated locks up to a second early

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** A lock of 6 s was being taken at a server that was paused for 3.3 s. A rival had it after 5.1 s.

**Cause.** After [a gap](../clocks.md#the-rule) the clock resumed from its last beat, up to a second before the call had begun, and the sequencer dated the lock by that.

**Fix.** The clock resumes from the last time that it has shown. Every call looks at it as it begins.

**Cost.** An atomic store for each reading.

**Test.** `TestAClockResumesFromTheLastTimeThatItShowed`.
