# `status` cleared for wiping the only readable copy of a write

**Fixed.** Lost data. Found by the outside review.

**How it showed.** A write was on two servers. One was stopped and replaced, and the value was damaged on the other. `status` said that the data was safe, and that the stopped server's disk could be wiped.

**Cause.** Neither verdict looked at the servers' damaged values.

**Fix.** [No stopped server is cleared](../last-copies.md) while a running one has such a value. Gossip carries that too, in a byte that older builds ignore, so `status` and the dashboard at any server say it.

**Cost.** An object that no disk can read must be written or deleted before any stopped server is cleared.

**Test.** `TestWipe`, in `internal/ops/operate`, and `TestTheOnlyReadableValueIsNotClearedForWiping`, in `test/faults`, with `-full`.
