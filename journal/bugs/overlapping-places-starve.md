# One client's reads of overlapping prefixes starved each other

**Fixed.** Failed calls. Found by a review of the journal.

**How it showed.** We gave the twelve readers of [an earlier bug's test](getplace-calls-starve-each-other.md) prefixes that each extend the last. Of 136 reads, 7 failed and 56 more took over 2 s.

**Cause.** Only readers of the same prefix shared a state, but any state can overtake another that has names in common.

**Fix.** In all three clients, a reader of part of a prefix that is being read shares that prefix's next read, as a guest. If that fails, or takes half of the guest's time, the guest reads by itself.
A read that only guests wanted takes no more of them, or one wide read could make all later ones wide. In two runs of about 400 reads, none failed, and 0 and 9 took over 2 s.

**Cost.** A guest waits for the wide read under way, and may cause one more. If that is slow, it has only half of its time for its own read.
A tester saw 20 of 20 reads with a deadline of 300 ms fail in that way. So a call with under 4 s is no guest, and such calls can still starve each other.

**Test.** "readers of a part share the whole place's state" in `TestRules`, with a mutant for each client, and `TestAHastyReaderWaitsForNoWiderRead`.
