# Reads that timed out were not charged

**Fixed.** Security. Found by a tester of the fixes, as a lead. [Conditions did the same](hasty-conditions-escape-byte-rate.md).

**How it showed.** By reading: a get or a snapshot with a time limit of a millisecond makes servers fetch its values, and was charged only for those in its answer. So was the read that tells whether a name is new.

**Fix.** When a read fails under a limit of less than 2 s, the server reads that name itself, and charges its size. It has one such read under way for each subject, drawn by lot from those that have failed since the last, and charges for them all.

**Not built.** To read each again, [as for changes of expiry](timed-out-expiry-escapes-byte-rate.md), would double the reads in an outage, and use up the subject's `requests`.

**Cost.** The charge is an estimate. So each draw adds at most a quarter of a second's allowance to the size that it found. A draw that fails too charges nothing.

**Test.** `TestAReadThatTimesOutIsChargedToo`.
