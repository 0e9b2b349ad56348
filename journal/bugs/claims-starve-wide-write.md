# Claims on one name after another kept a wide commit out

**Fixed.** Failed calls. Found by a tester of the main path.

**How it showed.** In the simulator, a commit of 20 names with no conditions waited for as long as any one of them was claimed. In a busy market that could be until its deadline.

**Cause.** The limit of a second, and the rest that follows, are for each name. A write that was let go by one claim could be held by the next.

**Fix.** A write waits for no claim that began after its own wait did. Such a claim may be defeated by it, and its transaction then tries again.

**Test.** `TestClaimsOnOneNameAfterAnotherKeepNoWriteOut`.
