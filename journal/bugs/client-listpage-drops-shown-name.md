# A full last page left out a name that its client had just written

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Go's `ListPage` with a limit of 2 was under way, and the same client created a third name. The page then came with two names and no cursor, which says that there are no others.

**Cause.** The client adds such names to the last page, and then cut the page down to its limit.

**Fix.** The page has a cursor, and the name comes on the next, as [the client keeps a listing between its pages](client-long-listing-lacks-new-name.md). Only Go has `ListPage`.

**What it costs.** One more call, in that race.

**Test.** `TestAFullLastPageLeavesOutNoNameThatItsClientHasWritten` in `client`.
