# A disk that went back to before a recovery took itself for an heir

**Fixed.** Wrong answer. Found by a developer, by reading.

**How it showed.** In the simulator. A server was given up with a put that only it had, and later joined again. Its disk then went back to before the recovery, unnoticed by any peer. The put was served.

**Cause.** Any copy that had a seat on both sides of a recovery counted as its heir.

**Fix.** A recovery marks each heir's record before it forces the view. A server that starts with a seat beyond a recovery, and without that mark, sets its disk aside.

**Test.** `TestACopyThatWasGivenUpNeverTakesItselfForAnHeir`, with a planted bug.
