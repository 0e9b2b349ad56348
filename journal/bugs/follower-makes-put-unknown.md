# A put that had done nothing ended as unknown

**Fixed.** Failed calls. Found by a review of the conditions.

**Cause.** A put was refused, and the next, which was already under way, ended as unknown. The first can't be sent again, or it could land after the second. It was called unknown because an unavailable request sends its other merged writes again, and lets the put before it retry.

**Fix.** In all three clients it is unavailable, with an error that ends all its merged writes, and the earlier puts that have done nothing. It still fails: to send it would first need its follower to be settled, which is what has just failed.

**Test.** "a put with an unknown follower is not retried" and "no put before an unknown one is sent again" in `TestRules`.
