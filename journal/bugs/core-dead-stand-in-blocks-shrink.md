# A dead stand-in blocked the fall to three copies, and every drain after it

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** Of six servers with five copies, one died, and then one of its stand-ins. After `replicas 3`, six shards kept five members, and a drain never ended.

**Cause.** No member was removed while the configuration marked any stand-in. Only that stand-in, or its successor, clears the mark.

**Fix.** A stand-in that is down is not waited for. The removal is an ordinary handover, whose fill keeps it safe. It costs nothing.

**Test.** `TestADeadStandInStopsNoFallToThreeCopies`.
