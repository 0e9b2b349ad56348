# A place's watch read a sweep's first deletions one by one

**Fixed.** Failed calls. Found by CI.

**How it showed.** `TestAMassExpiryCostsAPlaceFewReads` counted up to 149 reads, against a limit of 100, in 5 runs of 600. No call failed, and no answer was wrong.

**Cause.** A place leaves deletions to one index if they are many, but judged each lot of hints alone. Two small lots could come before the large one.

**Fix.** It adds up the deletions of the last 25 ms. It costs nothing.

**Test.** `TestAMassExpiryThatIsHeardOfInLotsCostsFewReads` forces the two small lots. The first test is unchanged, and passed 600 times running.
