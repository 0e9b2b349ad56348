# An operator's change ended as unknown, though its server was about to refuse it

**Fixed.** Failed calls. Found by CI.

**How it showed.** In `TestTheNumberOfCopiesChangesUnderLoad`, a server that was cut off was asked for three copies, and the call ended as unknown.

**Cause.** Once the Go client has taken a server for dead, it waited 10 s for a call that can't be sent elsewhere. A server may take 15 s to refuse a change. One short stall was enough.

**Fix.** For an operator's change, those 10 s begin when the server's own time for it ends. The cost: against a server that is really frozen, such a call waits longer, though never past its deadline.

**Test.** `TestARefusalOutlastsAStallOfItsServer`.
