# An idle cluster refused a fifth of a token's 200 conditional puts

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A client with a default token made 200 conditional puts of 64 KiB at once, within all its limits. Forty failed as overloaded.

**Cause.** [An earlier fix](expiries-starve-others-updates.md) let 64 of a subject's updates wait for its share, and refused the rest. The line is short because each request in it holds a permit of the limiter, which all subjects share.

**Fix.** A share delays, and doesn't refuse. The coordinator says that the subject's share is the reason. The router gives the permit back, and asks again after a growing pause. So it is for snapshots and pages too. The subject's own `requests` and `bytes` bound what waits.

**Not built.** A longer line would let one subject hold every permit.

**Cost.** A call that waits is sent a few times a second. It still fails once it has waited for half of its time, or for 5 s.

**Test.** `TestAShareDelaysUpdatesAndRefusesNone`, and a planted bug. `TestABurstOfCostlyRequestsStaysWithinItsSubjectsShare` required the refusals. It now holds the requests that have permits to the same number, at every step.
