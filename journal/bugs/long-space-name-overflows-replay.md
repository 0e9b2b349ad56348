# In a space with a long name, a replay overflowed its frame

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** After 9,000 tiny objects had changed between two pages, `SnapshotPlace` lost twenty connections to frames of 1.2 MB, and failed.

**Cause.** The core fills a reply by plain names. The server then added up to 75 bytes to each.

**Fix.** The server cuts a replay or a page that would not fit, at the end of a transaction or an object.

**Cost.** Such a reading may take one more request.

**Test.** `TestAReplyFitsInAFrameWhateverItsSpaceIsCalled`.
