# Clocks that were known to be fast set the time at a cold start

**Fixed.** Wrong answer. Found by [seed 2100227388](../runs/soaks.md) at `43d9e186`, where an expiry was passed 3.3 s early.

**Cause.** A server saved a lead, and a lag of under a second, but nothing if its wall clock was further ahead. Two such servers became a majority, all restarted, and their claims were sure.

**Fix.** The saved lead is negative if the wall clock is a second or more ahead. Such a claim counts only as far as it is borne out by a sure claim of a server that has had the time.
To call it unsure would be shorter. But a fast clock is usually set right by its reboot, and a cold start beside a dead member would then wait with every clock right.

**Cost.** While most clocks stay fast, a cold start waits until one is set right, or for `confirm-time`. Clocks that go fast during the outage are still believed if they are a quorum, and so is a time that every member's clock has passed.

**Tests.** `TestClocksThatWereKnownToBeFastAreNoQuorum`, and `SEEN_FAST` in `spec/claims.pml`.
