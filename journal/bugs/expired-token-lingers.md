# An unfinished body kept its connection for 20 s after its token ended

**Fixed.** Security. Found by a review of the documented limits.

**Cause.** [The review of tokens](security-http-holds-connections.md) closed only idle HTTP connections.

**Fix.** It also ends the wait for a body. The answer is 401, as it would have been once the body had come.

**What is left.** An answer that is under way still has its 20 s. Its request was allowed, and to cut it off would leave a write's outcome unknown. That connection can ask nothing more.

**Test.** `TestAnUnfinishedBodyEndsWithItsToken`.
