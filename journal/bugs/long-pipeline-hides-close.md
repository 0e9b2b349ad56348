# A long Redis pipeline hid its caller's close from a queued write

**Fixed.** Lost data. Found by a tester of fixes.

**How it showed.** Ten callers each sent a `GET`, a `SET` and 500 KB more to a server that was cut off for 1.5 s. They closed after a second, and wrote the key elsewhere. All ten keys then had the old value.

**Cause.** The session stops reading when its window is full, so the close waited behind unsent bytes. The `GET`'s answer drew a reset, but the `SET` began a round trip before that came.

**Fix.** If both ends have been silent for 250 ms, and some bytes are unread, a write first waits for such a reset (`hangup.StaleOrReset`). To refuse it would fail the long pipelines of callers that are still there.

**Wrong guesses.** The first form waited only if 16 KiB were unread, and six writes of ten were still undone. We blamed slow resets, and lengthened the wait twice, in vain. A trace then showed as few as 367 bytes unread on those connections, with the close still hidden.

**Cost.** A write now waits that long, and then until the answer is acknowledged. After 2 s more it is refused.

**What is left.** The tester's `SET` was of another key than its `GET`. Such a write begins at once, and is [the open case](unanswered-write-undoes-later.md) of one that had begun. So is one whose reset is lost. [Three more ways](reset-is-not-drawn.md) were found later.

**Test.** `TestAWriteAfterASlowAnswerWaitsForAReset`.
