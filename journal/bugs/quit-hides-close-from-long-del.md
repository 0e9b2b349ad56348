# A last `QUIT` hid the close from a long `DEL`

**Fixed.** Lost data. Found by a tester of fixes.

**How it showed.** A caller waited 2 s for a `DEL` of 4,000 keys, sent `QUIT` or `PING`, and closed at once. The `DEL` went on, and removed a later write: 3 times of 3, with no fault.

**Cause.** A close was dated by the newest bytes, so the whole connection counted as closed as it sent.

**Fix.** Once a caller has been seen to wait for 250 ms, any close before the next answer means that it has given up. Reading ahead for [a long `DEL`](long-del-outlives-hidden-close.md) uses the same mark.

**Cost.** A script that pauses that long with no answer, sends more, and closes its side has its remaining writes refused.

**What is left.** By reading, last words still hide a close after a shorter wait. That belongs to [the open bug](unanswered-write-undoes-later.md).

**Test.** `TestLastWordsHideNoCloseUntilAnAnswer`.
