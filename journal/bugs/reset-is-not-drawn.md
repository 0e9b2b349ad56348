# A Redis write waited for no reset, or for one that nothing drew

**Fixed.** Lost data. Found by a tester of fixes.

**How it showed.** A caller sent a pipeline of 500 KB, timed out, closed, and wrote the key elsewhere. A write that had not yet begun then undid that, in three ways:

1. It followed a `GET` of 220 ms, with no fault: 8 times of 59.
2. It followed a `SCAN` at a server that was cut off for 1.3 s: 10 of 10.
3. It was the second half of a `GETSET` at such a server: 10 of 10.

**Cause.** [The earlier fix](long-pipeline-hides-close.md) waits for the reset that a slow answer draws from a closed socket. It took only 250 ms for slow. `SCAN`'s answer lay unsent while the session waited for room. `GETSET` has no answer to send.

**Fix.** The wait follows a silence of 100 ms, as elsewhere. A session sends its own replies before it starts a command on keys. If there was nothing to send, and the input has lain for a second, the write is refused.

**The first form caused two bugs,** which a second tester found. A plain close during the wait went unseen, so the wait itself let the write start after it: 12 times of 12. The close is now looked for again afterwards.
And pipelined `DEL`s of 1,000 keys refused their own later keys, since they answer only at their end: 3 of 5. The refusal now needs a second in which no write went on.

**Turned down.** To read ahead whenever the window is full would uncover every close. But any bulk load would then fill the backlogs that blocking clients need, and bytes in a backlog can't be dated after a freeze.

**Cost.** A long pipeline whose answers take 100 to 250 ms waits 100 ms more for each window of writes: 4,000 `SET`s at a round trip of 120 ms took 7.2 s, where they had taken 4.0. A caller that is still there sees *unavailable* in the third case: 12 of 3,000 `APPEND`s, across a cut of 1.3 s. Each is one run.

**What is left.** A caller that gives up in under a second, where there is no answer to send (11 times of 11), or within 100 ms of the end of a wait. Those belong to [the open bug](unanswered-write-undoes-later.md). And [a long `DEL`](long-del-outlives-hidden-close.md) went on after a hidden close, which has since been fixed.

**Tests.** `TestAnAnswerOfATenthOfASecondLeadsToOneWaitForAReset`, `TestAFullWindowHoldsBackNoEarlierReply` and `TestAWriteWithNoAnswerBeforeItIsRefusedAfterASecond`. For the first form's bugs, `TestACloseDuringTheWaitForAResetCounts` and `TestTheWritesOfOneLongCommandAreNotRefused`. The testers' scripts show none of the five.
