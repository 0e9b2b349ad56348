# In a space with transactions, a far region never won a contended swap

**Fixed.** Failed calls. Found by the developer of transactions.

**How it showed.** Three regions swap one object again and again. In the simulator, the sequencer's region won every swap but the first two.

**Cause.** A sequenced place left out [turns among rivals](../read-modify-write.md#turns-among-rivals).

**Fix.** Its conditional puts take turns by the same code. Each name has its own queue and its own wait. With one wait for the place, every win of another name would begin it anew.

**Cost.** A put can wait for another member's turn, as in other spaces. A place remembers its last 64 losers, which add about 1 KiB to a proposal at most. Earlier disks have none.

**What stays.** Transactions take no turns. Two that each need a name on which the other is due would hold each other up.

**Tests.** `TestNoRegionStarvesInAPlace` in the simulator, and `TestEachNameOfAPlaceHasItsOwnTurns`.
