# A place's watch ignored its rate for an object that came and went

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** A watch of at most 2 changes a second gave 170 of one object in 5 s.

**Cause.** A delete dropped the object's slot, and with it the time when it might next be sent.

**Fix.** The slot stays until it has as much credit as a new one.

**Cost.** None.

**Test.** `TestTheRateHoldsForDeletesAndForWholeBatches`.
