# GetMany can show an object older than a later call has returned

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** One read of a `GetMany` finds 1, and waits for the others. A later get of that object returns 2. `GetMany` then returns 1. This is so in Go and TypeScript; C# has no such call.

**Cause.** Each read passes its object's turn on when it is answered, but the caller sees it only when the slowest has been.

**Tried.** [Watches, places and listings now wait for a `GetMany`](bug-client-getmany-behind-watch.md). It can't show the later call's state instead, as [the order of calls](bug-getmany-overtaken.md) requires the state before a later write.

**To try.** Keep each object's turn until the `GetMany` returns. A call would then wait for reads of other objects, which the promises rule out, and one object with no quorum would fail the calls on all the others.

**Test.** `TestGetManyShowsNothingOlderThanALaterGetHasReturned` in `client`, which is expected to fail.
