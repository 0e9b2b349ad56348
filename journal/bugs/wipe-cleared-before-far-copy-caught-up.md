# `status ID` cleared a former far copy's disk while its successor lacked writes

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** Under `--survive region`, the far copy drained under writes, to a successor on a 4 Mbit/s link. It was killed after the seat had moved, and wiped on the word of `status`. Then the home was destroyed. 96 of 200 acknowledged objects were gone.

**Cause.** The home installs a configuration alone, so the successor lacked what was written while it warmed. Only two servers' memory knew that, and `status` counted the copy as complete. The same held for a far copy that took its seat back.

**Fix.** Such a copy stands in for itself, on its disk and in the view, until it has pulled from a majority. The shard is short of a copy meanwhile, and so no stopped server is cleared. See [the rule](../releasing-copies.md).

**Cost.** Each move of a far copy takes a second handover, to take the mark off.

**Test.** `TestANewFarCopyCountsOnlyOnceItHasCaughtUp` and `TestAFarCopyThatTakesItsSeatBackCountsOnlyOnceItHasCaughtUp`.
