# A `Transact` inside another's function never ended

**Fixed.** A hang, in all three clients. Found by a tester of the main path.

**How it showed.** A function called `Transact` on one of its own names, as a helper that makes a missing bag would. Both calls waited until they were cancelled, and so did every later `Transact` on that name.
A function that waited for a player's answer held up the others in the same way.

**Cause.** A client had begun to run its own transactions on a name one after another, and counted the application's function as part of each, however long that took.

**Fix.** A transaction whose function has run for a second lets the later ones go ahead. They are then rivals, as those of two clients are. A limit on the wait itself would have broken up every long queue.

**Test.** `TestRules`: "a transaction inside another ends".
