# A long Redis pipeline hid its caller's close from a queued write

**Fixed.** Lost data. Found by a tester of fixes.

**How it showed.** Ten callers each sent a `GET`, a `SET` and 500 KB more to a server that was cut off for 1.5 s. They closed after a second, and wrote the key elsewhere. All ten keys then had the old value.

**Cause.** The session stops reading when its window is full, so the close waited behind unsent bytes. The `GET`'s answer drew a reset, but the `SET` began a round trip before that came.

**Fix.** If the server has been silent for 250 ms, and 16 KiB are unread, a write first waits for such a reset (`hangup.StaleOrReset`). To refuse it would fail the long pipelines of callers that are still there.

**Tried.** Fixed waits, of up to two round trips and 100 ms. Six writes of ten were still undone: on the tester's thin link the resets probably queue behind the callers' own bytes.

**Cost.** A write now waits that long, and then until the answer is acknowledged. After 2 s more it is refused.

**What is left.** The tester's `SET` was of another key than its `GET`. Such a write begins at once, and is [the open case](unanswered-write-undoes-later.md) of one that had begun. So is one whose reset is lost, or is not drawn because an older answer is still missing.

**Test.** `TestAWriteAfterASlowAnswerWaitsForAReset`.
