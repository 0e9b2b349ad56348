# A drain's pace ignored the number of objects

**Fixed.** Crash or hang. Found by a tester of the core.

**How it showed.** By reading, and then in a test: on a busy server, a place of 100,000 tiny objects was given 24 s where its deadline left four. A place that grew faster than that would never have been copied.

**Cause.** The scheduler charges 2 KB for each object, but the rate that a deadline needs was worked out from bytes alone. So tiny objects got only the least spare rate, 4,000 a second.
The receiver also took every shard to be of the mean size, which a large place is not.

**Fix.** Urgent copying asks for the rate that the scheduler will charge. A receiver takes a shard to be at least as large as what it has of it so far.

**Cost.** Under load, drains and repairs of small objects take more from clients, as those of large ones always did.

**Test.** `TestADrainsPaceCountsItsObjects`.
