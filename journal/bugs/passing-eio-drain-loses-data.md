# Read errors that passed, during a drain, lost confirmed data

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** For 8 s every read of a file gave EIO on all three members, as on shared storage, while they were drained. They said that their disks could be wiped.
No byte was bad, yet up to 20 of 50 objects were never readable again.

**Cause.** A fix for [the crash loop on a bad sector](store-bad-sector-crash-loop.md) reported a value that gave EIO as damaged.
A newcomer takes the tag alone if a majority can't read the value, and a leaver doesn't keep its copy for a value that it believes to be damaged.

**Fix.** That part is undone. Only bytes that were read and are wrong, or are missing, count as damage. Whatever needs a value that gives an error [waits for it](store-bad-sector-crash-loop.md).

**Cost.** A drain lasts as long as the errors do.

**Test.** `TestAReadErrorIsNotTakenForDamage` in `internal/store`, and `TestDrainsOutlastReadErrorsOnEveryMember` in `test/faults`.
