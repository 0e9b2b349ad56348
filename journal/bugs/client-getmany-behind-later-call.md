# GetMany could show an object older than a later call had returned

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** One read of a `GetMany` found 1, and waited for the others. A later get of that object returned 2. `GetMany` then returned 1. This was so in Go and TypeScript; C# has no such call.

**Cause.** Each read passed its object's turn on when it was answered, but the caller saw it only when the slowest had been.

**Fix.** A later get gives the `GetMany` its own answer, and returns at once. A later write can't, as [the order of calls](getmany-overtaken.md) requires the state before it.
So the write is sent as usual, but its answer waits for the `GetMany`, as do those of the calls behind it. A call whose deadline comes first shows nothing: a write ends as unknown, and a read as unavailable.
At first the call returned and the `GetMany` failed instead. `TestUpgrade` caught that, as a call with a tiny deadline then failed a patient one. To give the `GetMany` the write's state would break the order.
To keep the turn instead would have let one object with no quorum fail the writes of all the others.

In Go, all the reads take their places at one instant, and a later call starts the read that is ahead of it. Otherwise two calls of `GetMany` could each be behind the other, and neither could return first.

On a real cluster, a client made 1,800 unawaited calls on two busy counters. Answers that went backward fell from 497 to none in TypeScript. In Go they fell from 737, up to 177 ms late, to 14 within 5 ms, as goroutines print in any order.
Go lets the held calls go one by one, without which there were 142.

**What it costs.** Those answers wait for the slowest read, and so until a deadline if one object has no quorum. So does a `GetIfChanged`, which may bring no value to give. A write that has taken effect can end as unknown, if its deadline is earlier than that of such a `GetMany`.

**Tests.** In `TestRules`: "a GetMany shows what a later get has", "later writes return after a GetMany" and "a write that can't wait fails no GetMany".
In `client`: `TestGetManyShowsNothingOlderThanALaterGetHasReturned` and `TestOverlappingGetManysKeepTheirPlacesAndAllEnd`.
