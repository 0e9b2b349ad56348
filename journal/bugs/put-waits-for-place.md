# A Go put with no deadline could wait 20 s for a place

**Fixed.** Slow calls. Found by a tester, by reading.

**Cause.** The default of 5 s covered a call's turn and its request, but not [its answer's wait for a place](client-watch-starves-place.md). The other clients bound both.

**Fix.** The default covers the whole call.

The same reading found that a failed read of a name in doubt cost a paged listing one of its three passes. The names now go back into doubt, for the page's next try.

**Tests.** `TestAPutWithNoDeadlineWaitsForAPlaceOnlyForTheUsualTime` and `TestFailedReadsUseUpNoPassOfAListing`.
