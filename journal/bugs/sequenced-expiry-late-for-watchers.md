# In a space with transactions, watchers of a place heard of an expiry behind all the others

**Fixed.** Failed calls. `TestWatchersOfASequencedPlaceDontWaitForOtherExpiries` shows it.

No sweep may write a sequenced place. Each expiry is an update, and a member has 128 of those under way in a shard, oldest first. A read deletes its own object at once, but a place's watch made no reads.
With 20,000 objects due just before a lock in another place of the shard, the lock's watcher heard 2.9 s late, on a busy machine.

A watching server now reads the objects that are still there 0.3 s after their time. The lock's watcher then heard after 0.5 s, and after 1.3 s when other tests shared its four cores.

**What is left.** A listing or a snapshot waits for an update of each overdue object in its range. Just after those 20,000 fell due, the first snapshot of their place timed out, and a listing took 6.7 s.
