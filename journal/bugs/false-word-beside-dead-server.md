# After a false `confirm-time`, the time stays in doubt while a server is dead

**Open.** Failed calls. Found by the developer of [another fix](used-time-overrides-word.md).

**How it shows.** The cluster clock has a lead. A home of three servers is cut off and runs on, while the two abroad stop for 30 s. `confirm-time` gives those two a time, and names the home as stopped. One of them dies, and the cut heals.
All four running servers then doubt the time, and still do two minutes later. Another `confirm-time` at the server abroad is refused: "the server has a time, and its peers have another".

The doubt ends when the dead server returns. In the simulator, it also ended after a restart of the other server abroad, just before the heal, and a second `confirm-time` there.
There is no doubt if the home had really stopped, or if no server dies.

**Cause.** Not traced in the code. The home runs by a time that the word left behind, and only one running server has the word's time.

**Not tried.** No fix was attempted.

**Test.** `TestTheHealEndsAFalseWordBesideADeadServer`, a scene of the simulator, is expected to fail. It showed the bug with each of 100 seeds.
