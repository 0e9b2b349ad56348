# `Update` returned an object that said it never expires

**Fixed.** A wrong answer. Found by a tester of the clients.

**How it showed.** In all three clients, an update with a minute's time to live returned an object with no expiry. So did a later one that kept it. A get of the same object had it.

**Cause.** A round of updates built each call's result from the value and the version alone.

**Fix.** Each result has the expiry that its call set, or else the one that it found. A new one counts from before the write was sent, so it errs on the early side.

**Cost.** None: no request has changed.

**Test.** `TestCalls/update`, in the conformance suite.
