# In TypeScript, totals went backward after a `getMany` had returned

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** An add that was made behind a `getMany` was merged with one that was made after it. The later resolved first, in 30 rounds of 30.

**Cause.** [The fix for `GetMany`](client-getmany-behind-later-call.md). The earlier call still awaited the finished `getMany`, which took a few microtasks, and the later one had nothing to await.

**Fix.** A call doesn't await a `getMany` that has released it. It costs nothing.

**Test.** `TestTotalsAfterAGetManyOnlyRiseInTypeScript`.
