# A ping that spanned a client's nap let one unknown put block its name as long

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** It came with the fixes for [going backward](../watching.md#one-record-for-every-call) and [unknown writes](../order-of-calls.md#a-write-that-ends-as-unknown). The nap counted as a round trip, and so lengthened the tag range that the next write had to wait out.

A server's hiccup of 280 ms did harm too. The next write was sent one such round trip before the range was over, was refused as too early, and used up the budget for retries: 50 of 50 puts failed.

**Fix.** In all three clients, a round trip counts for 2 s at most, and not at all if it is over 5 s, the longest that a waking client waits for a ping. The next write waits the range out in full.
The bound of 2 s alone was tried first. It left waits of up to 4.4 s after a nap, and did nothing for the hiccup.

**Cost.** A write that follows an unknown one may take a round trip longer.

**Tests.** `TestPutsFollowCancelledOnesAfterAHiccup` in `test/conformance`, for all three clients, and `TestAPingThatSpansANapLengthensNoTagRange` in `client`.
