# A ping that spanned a client's nap let one unknown put block its name as long

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** It came with the fixes for [going backward](watching.md#one-record-for-every-call) and [unknown writes](order-of-calls.md#a-write-that-ends-as-unknown). The nap counted as a round trip, and so lengthened the tag range that the next write had to wait out.

**Fix.** A round trip counts for 2 s at most, in all three clients.
