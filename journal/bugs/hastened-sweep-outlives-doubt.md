# A sweep that a wrong clock had hastened went ahead after the clock was set right

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Two of 6,500 simulated seeds with [clocks in doubt](../clocks.md) deleted an object early, by 0.2 and 1.2 s.

**Cause.** A read that finds an object overdue moves it to the front of the next sweep. The sweep didn't look at the object's time again, though the clock had gone back meanwhile.

**Fix.** A sweep takes only what is due by the clock as it is then, which is confirmed.

**Cost.** None.

**Test.** `TestDoubtThatHastensASweepDeletesNothing`.
