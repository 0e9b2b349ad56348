# Quiet watches used up the budget for calls

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** 667 clients with 100 watches each shut out a get of 300 KB. With 1,400, an idle server refused every call.

**Cause.** Each watch held 2 KB of the budget for requests, for as long as it lasted.

**Fix.** Native watches and Redis subscriptions have budgets of their own. When one is full, at about 130,000, only further watches are refused.

**Cost.** A server may hold that many watches and a full budget of calls at once. `theseus_client_buffer_bytes` no longer counts watches.

**Test.** `TestQuietWatchesLeaveRoomForCalls`, in test/faults.
