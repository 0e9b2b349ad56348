# A backup over a slow link, or one that was paused, recorded late expiries

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** With large values on a link of 40 Mbit/s, restored objects expired up to 5.5 s late. A backup that was stopped for 8 s made some 8 s late.

**Cause.** An answer has the time that is left. The Go client added that to the time at which it handled the answer, and the backup stored the sum.

**Fix.** The client adds it to the time at which the answer was made. Every answer already has a reading of the cluster clock, and the quickest so far relates that clock to the machine's (`client/age.go`).

**Cost.** None to speak of. The date is late by the quickest trip, and by 0.2 ms for each second since an answer was last that quick.
The TypeScript and C# clients [now do the same](expires-at-is-late.md). Redis and HTTP give the time left.

**Test.** `TestAnAnswerIsDatedByWhenItWasMade`, and `TestAReadThatWaitedInALinkStretchesNoExpiry` in `test/faults`.
