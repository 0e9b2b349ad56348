# Objects whose name once had an update expire seconds late

**Open.** Failed calls. Found by a tester of the core.

**How it shows.** With no fault, 5,000 objects were created with `IfAbsent`, put again with a time to live, and fell due together. Watchers saw the last go 3 to 9 s late, against 0.5 s after plain puts. No read was wrong.

**Cause.** A sequencer closes its ballot only if the object has an expiry at that moment. A sweep leaves each object with an open ballot to an update of its own, 256 at a time.

**To try.** Close every idle ballot, at the cost of one more small write, or let a sweep be a new ballot for many names. Nothing has been tried yet.

**Test.** `TestObjectsThatWereOnceUpdatedExpireOnTime`, which is expected to fail.
