# In TypeScript, an add that was answered without a total returned 0

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** It was suspected from the code, and a scripted server proved it. No server of ours is known to answer so.

**Cause.** `Number("")` and `BigInt("")` are zero.

**Fix.** The add ends as unknown, as in Go and C#.

**Test.** "an add without a total is unknown" in `TestRules`.
