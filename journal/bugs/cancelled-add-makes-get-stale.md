# Beside cancelled adds, a get missed its client's earlier add

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** Adds returned 5,461 and 87,381, and a later get 5,461. It took thousands of rounds.

**Cause.** In Go, a follower that started late tried to withdraw its chain's unknown add. If that failed, it returned at once, and passed on a turn that it didn't have.

**Fix.** A follower settles nothing, and every request ends by waiting for its turn.

**Cost.** None.

**Test.** `TestALateFollowerSettlesNothingAndEndsInItsTurn`.
