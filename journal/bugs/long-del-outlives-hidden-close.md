# A long Redis `DEL` goes on after a close that a full buffer hides

**Open.** Lost data, though the conditions allow it. Found by a tester of fixes.

**How it shows.** A caller sends a `DEL` of 3,000 keys with 500 KB of pipeline behind it, waits 2 s, closes, and writes one of the last keys elsewhere. The `DEL` then removes that: 12 times of 12, with no fault.

**Cause.** The close lies behind unread bytes, and the `DEL` sends no answer that could draw a reset until it ends. It is [a write that had begun](unanswered-write-undoes-later.md), but for seconds.

**Tried.** To refuse a write after a second with no answer ended this, and [failed the `DEL`s of callers that were still there](reset-is-not-drawn.md), half done. Reading ahead, for this case alone, is left to try.

**Test.** `TestALongCommandEndsAfterAHiddenClose` is expected to fail.
