# After an older listing had ended, a page was read name by name, and never came

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** One client had two listings open, and another wrote 300 names behind the older one's cursor. Once that had ended, Go's `ListPage` failed for the newer at every try. TypeScript took 14 s.

**Cause.** A listing's end shows that the names which it lacked are absent. The other's view kept that beyond its request for the next page, which is newer, and so read each such name in turn.
And a failed page left all its names in doubt, so a retry had as much to do.

**Fix.** A view drops those absences before it asks for a page. A failed page leaves in doubt only the names that didn't come from the server. The page now takes one round trip.

**Cost.** None that was measured. A page that is already under way or in hand when the older listing ends is still read name by name, once. So the tester's TypeScript listing now takes 4.7 s.

**Tests.** `TestAPageArrivesThoughAnOlderListingHasEnded` in `test/faults`, `TestAFailedPageLeavesInDoubtOnlyWhatItsRetryWillNotHave`, and "a page is not in doubt for what an older listing lacked" in TypeScript.
