# A collection dropped tombstones that no member had been asked to hold

**Fixed.** A healthy disk set aside, and by reading a wrong answer. Found by a soak of the simulator.

**How it showed.** In seed 771300583784 at `a7246072`, an honest server set its disk aside as it took its seat back. Every member had a `Collected` above its own floor.

**Cause.** A round of tombstone GC repeats its latest page until that is answered. It did so too while the search for the next page waited for its turn, under the id of that new step. The answers started a second search beside the first. When one search sent its page, the other stopped waiting for its own, and step 3 dropped both. The floor was then under those tombstones, and no member had said whether their objects had proposals.

**Fix.** Only a step that has sent a page repeats it. The search asserts that every member holds the page before.

**Test.** `TestARoundRepeatsNoPageWhileItSearches`, which fails without the fix.
