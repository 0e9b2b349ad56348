# One listing made another of the same client read its names one by one

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** It came with the fixes for [going backward](../watching.md#one-record-for-every-call) and [unknown writes](../order-of-calls.md#a-write-that-ends-as-unknown). A listing that ended marked as absent all the names that another had not seen it give, so the other doubted each of them.

**Fix.** The mark leaves out the names that were listed. If those are not known, other listings are not told.
The last of several calls of `ListPage` marks nothing unless [the client has kept the listing](client-long-listing-lacks-new-name.md), as it starved gets, places and watches too.

**Tests.** In `client`: `TestAListingDoubtsNoNameThatAnEarlierOneGave`, `TestAListingTooLongToRememberCastsNoDoubtOnAnother` and `TestTheLastOfSeveralPagesOvertakesNoGet`.
TypeScript has the same change, but no test of its own.
