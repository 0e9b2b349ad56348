# An orphan's saved log entries kept its shard short of a copy for minutes

**Fixed.** A hang. Found by the outside check, in seeds 55077 and 55112.

**How it showed.** After a recovery with three servers left, the shard with the busy logs stayed at two members. A drain took 104 s, and the other cluster had not settled 70 s after its last drain.

**Cause.** The only servers that could take a seat kept an orphan of that shard, until its saved versions were on a quorum. Since log entries are saved too, those were many. They went one at a time, about two a second.
We first suspected the stand-in's backfill, and then the walk through the overruled copy. A trace of the second run showed the orphan, and its entries arriving in order.

**Fix.** A copy hands on 32 at once, and goes on as soon as one ends. The time still grows with their number.

**Test.** `TestSavedVersionsAreHandedOnTogether`.
