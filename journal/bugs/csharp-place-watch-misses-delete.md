# A C# watch of a place missed a delete, and existing objects, for good

**Fixed.** Wrong answer. Found by the tester of clients.

**How it showed.** A game's own put had overtaken a batch when its server was killed. The new state took over a second on a slow link. The watch went on, but never showed that a sword had been deleted.

**Cause.** The feed worked out at each call whether its subscription was new. The wait for a held batch calls it again, so the state passed for a batch of changes.

**Fix.** A subscription is new until one of its responses has been returned.

**Test.** The rule "a state that comes slowly is no batch", for all three clients.
