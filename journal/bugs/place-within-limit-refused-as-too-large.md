# A place within the limits was refused as too large

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** A place had 9,990 objects at every moment, while transactions moved 60 to and fro. Some watches ended as *invalid*.

**Cause.** The size was judged after each page, before the replay that brings the earlier pages up to it. A moved object counted twice.

**Fix.** Only a state of one moment can be too large. Memory is still billed for each page.

**Cost.** None.

**Test.** `TestAnObjectThatMovesBetweenPagesCountsOnce`.
