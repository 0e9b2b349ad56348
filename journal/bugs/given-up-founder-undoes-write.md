# A founder's copy that had been given up undid a later write

**Fixed.** Lost data. Found by the simulator's [seeds with disasters](../disasters.md).

**How it showed.** A second recovery served a put that the first had given up, in place of an acknowledged write that had survived. No disk was damaged.

**Cause.** A copy whose age is unknown counts as being from configuration 1, and the gate lets its versions pass if their tags are later than the recovery. A founder that had lost its seat had that same age, after a restart or as an orphan, until its shard's first collection. Its tag is later than the recovery if its clock was fast, or if it took the put behind a cut.

**Fix.** A founder's age stays what it was while it had its first seat, which is 2 ([orphan.go](../../internal/core/reconfig/orphan.go)). An orphan that an earlier release made from such a copy still counts as of unknown age.

**Test.** `TestAFoundersCopyThatWasGivenUpUndoesNoLaterWrite`, which fails without the fix.
