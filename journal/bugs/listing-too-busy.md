# Every listing failed while its client read and added to new counters

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A client made a get and then an add, without awaiting the get, on 50 new names a second. Each listing of their prefix ended as unavailable, in Go and TypeScript.

**Cause.** The get showed an absence with no version, and the add had been made before that. So the record couldn't order the two, and [each round of reads](short-listing-goes-back.md) left new doubts.

**Fix.** The record goes by when requests were sent and answered. The add is sent after the get's answer, so its state is the later. It costs nothing.

**Test.** "an add after an absence leaves a listing no doubt" in `TestRules`.
