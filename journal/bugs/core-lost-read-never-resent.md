# A read that was lost at every member was never sent again

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** A relay's links broke for a moment, with a read on its way to each member. The read failed at its deadline, though every member was healthy.

**Cause.** The router asked no member again while an attempt there was unanswered. The same held for updates, scans and watches' reads.

**Fix.** Once every member has been tried, an attempt counts as lost when it is older than any admission queue would keep it (2.25 s), and its member is asked again. The wait doubles with each round. The first answer wins, as before.

**Cost.** A call that is that late at every member is sent to each once more.

**Test.** `TestAReadThatIsLostAtEveryMemberIsSentAgain`.
