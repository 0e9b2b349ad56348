# A place whose transactions waited for room took no more writes

**Fixed.** A hang. `TestATransactionThatWaitsForRoomGoesOnHoweverThatIsMade` shows it.

A transaction that doesn't fit in the proposal waits, and so do all that come after it. They went on only when a member said that it had stored commits.
But a commit can also leave the proposal because the sequencer stops waiting for a slow member. A proposal without commits draws no such word, so the queue stood for as long as new writes kept the sequencer alive.
With real limits that takes a write of several hundred KB, just after another, beside a member that is up but a second behind.

One seed in 10,000 of unreleased work found it, where expiries kept the sequencer alive for ever. Every trim of the proposal now lets the queue go on.
