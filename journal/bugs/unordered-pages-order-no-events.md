# After an unordered client's paged listing, its watch showed a deleted object

**Fixed.** Wrong answer. Found by the test that draws every call.

**How it showed.** In one run on a busy machine, `ListPage` ended without a name. `WatchPlace` then gave that object's value from before its delete.

**Cause.** An `Unordered` client kept no listing between its pages. So the last page didn't know what the others had left out, and told the watches of no absence.

**Fix.** It keeps its listings, as an ordered client does.

**Cost.** Up to 32 waiting listings, each with up to 10,000 digests and a view.

**Test.** `TestAnUnorderedClientsPagesOrderItsEvents`.
