# While slow clients caught up on one log, a new follower of any other got nothing for 20 s

**Fixed.** Found by a tester of tokens, with 350 headsets that each took 12 KB a second.

It is the same bug as [`slow-followers-hold-up-others`](slow-followers-hold-up-others.md), which has the cause, the fix and the test.
