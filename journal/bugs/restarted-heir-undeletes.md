# A stand-in that restarted during `recover` brought deleted objects back

**Fixed.** Wrong answer. Found by an outside tester, on real processes.

**How it showed.** The heir is a stand-in. It takes in a whole copy, restarts, and takes in an old set-aside disk. All 1,500 deleted objects were listed again.

**Cause.** It knew only in memory that it included a whole copy.

**Fix.** That is in its record, as `Vouched`.

**Test.** `TestAStandInThatRestartsStillKnowsWhatWasDeleted`.
