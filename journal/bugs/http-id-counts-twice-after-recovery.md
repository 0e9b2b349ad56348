# An HTTP write with an id counted twice across a recovery

**Fixed.** Wrong answer. Known since [such ids](../http-write-ids.md) were built.

**How it showed.** An add took a counter from 1 to 11. A recovery kept that version and lost its outcome, and the cluster clock went back by a minute. Once it had reached the id's date again, a copy of the add made 21.

**Cause.** Our own clients' attempts name their connection, which shows that they are from before a recovery. An HTTP write's copies are the same bytes on any connection, so only their date was judged.

**Fix.** The ticket has the leap of its shard's view, as its server knew it. A relay whose view has another answers *unknown*, and sends nothing on. If both are behind, the sequencer refuses the update by the relay's view, as it did already.

| option | verdict |
| --- | --- |
| Refuse only a lower leap | A side that [gives way](../rival-recoveries.md) may have handed out tickets with a higher one than the next recovery takes |
| Name the last recovery of any shard | One lost shard would make every other's repeats unknown |
| Send it to the sequencer, which may still have the outcome | It would save few answers, since a recovery usually takes longer than outcomes are kept |

**Cost.** A ticket has 8 bytes more, and making one waits for a turn of the event loop. A server that has yet to hear of a recovery makes tickets that end as unknown.

**Test.** `TestAnIDThatNamesItsRecoveryCountsOnce` in the simulator, with a planted bug, and `TestAnHTTPWriteFromBeforeARecoveryIsRefusedByItsTicket` on real processes.
