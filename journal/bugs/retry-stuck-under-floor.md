# A retried put stayed unknown once a collection had overtaken its tag

**Fixed.** Failed calls. Found by CI.

**How it showed.** `TestAServerThatIsCutOffFromItsPeersFailsNoCall` failed now and then: two puts of 10,800 calls ended unknown. It had been put down to busy machines three times, and it then cost a whole submission.

**How it was traced.** A trace of each slow call's attempts showed one put that got "unknown" four times from a healthy server. With the retries spread over the 1.2 s after the client's move, 20 runs of 24 failed. A trace of the inquiries then showed the shard's floor 0.1 s behind the clock.

**Wrong guesses.** That the client's second attempt at the cut-off server, with its doubled tag range, used up the call's time: it does cost up to 1.3 s, but no such call failed. That the stand-in's vote log was incomplete: every report was complete.

**Cause.** When the stand-in's backfill ends, the shard collects its tombstones. A retry had found that its first attempt did nothing, and had taken a tag of its own. The floor then passed that tag before its votes were in, so it could not be stored, and the attempt gave up. Each later inquiry found a valid vote under the floor. It can't tell that from a value that was stored, deleted and collected, so it could only wait.

The tests' servers collect tombstones at once. Others keep the floor 12 s back, and so would meet this only beside a restore or after a jump of the clock.

**Fix.** The attempt that knows that its tag was never stored replaces it with one above the floor (`passFloor`). That is the step that a refused guess has always taken, and no message changes. A tag of an earlier attempt is never replaced. The same harsher runs then passed 16 times of 16. The test is unchanged.

**What is left.** A tag that an attempt in doubt got votes for, and that the floor passes before the retry, still leaves the put unknown. `write.pml` has no third attempt, so it doesn't cover this step.

**Tests.** `TestARetryReplacesItsOwnTagUnderTheFloor`, and for its limit `TestARetryDoesNotReplaceAnEarlierAttemptsTagUnderTheFloor`.
