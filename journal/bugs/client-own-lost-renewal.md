# An owner took its own renewal for another's lock

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** A renewal was applied, and its answer was lost for over 10 s. The owner then gave the object up, and left the lock behind, so nobody could take it.

**Cause.** The next renewal named the old version, and any failed condition ended the ownership.

**Fix.** After an unknown renewal, the owner adopts a lock that has its label and [the very next version](../order-of-calls.md#ownership), and renews that. A release does the same. It costs nothing.

**Tests.** `TestAnOwnerOutlastsTheLostAnswerToARenewal`, and two cases of `TestRules`.
