# Objects whose name once had an update expired seconds late

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** With no fault, 5,000 objects were created with `IfAbsent`, put again with a time to live, and fell due together. Watchers saw the last go 3 to 9 s late, against 0.5 s after plain puts. No read was wrong.

**Cause.** A sequencer closed its ballot only if the object had an expiry at that moment. A sweep leaves each object with an open ballot to an update of its own, 256 at a time.

**Fix.** A sequencer also closes its ballot when the idle object's state is dropped from memory. To close every ballot after 250 ms would have cost an object that is still being read its sequencer.
A ballot still stays open if its sequencer dies first, or if the object has been in use without a pause of 300 ms. That object then gets an update of its own, as before.

**Cost.** One more small write on each member after a run of updates, and one after its state is retired. No call waits for either.

**Test.** `TestAnObjectThatWasOnceUpdatedIsLeftToASweep` and `TestObjectsThatWereOnceUpdatedExpireOnTime`.
