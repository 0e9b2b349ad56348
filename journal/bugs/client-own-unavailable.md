# Own said "unavailable" after it had taken effect

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** A link was lost just before the last answer of `Own`. The call was "not applied", but had created the object and held its lock. In TypeScript it returned only after the whole time to live.

**Cause.** Every failure after the lock was taken became "unavailable", and the unlock ran under the wrong deadline.

**Fix.** `Own` is unavailable only if the swap was refused and the lock has been given back. Otherwise it is unknown, and the unlock goes on in the background. One deadline covers all its steps.

**Cost.** `Own` can now end as unknown after it has the lock. The caller then owns nothing.

**Tests.** "an unknown swap makes Own unknown", "Own is unavailable only once it has unlocked" and "Own and an owner's put keep their deadlines" in `TestRules`.
