# In TypeScript, one refusal of a large merged group blocked its name for good

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** 150,000 unawaited adds were refused together. Every later call on that name then failed at its deadline.

**Cause.** The calls were put back in the queue as the arguments of one function call, which overflowed the stack before the turn was passed on.

**Fix.** They are no longer passed as arguments. The queue is also a set now: as an array, it froze the page for 45 s while those calls timed out one by one.

**Test.** "the refusal of more merged writes than fit on the stack leaves their name usable" in `sdk/typescript/test/rules.test.js`.
