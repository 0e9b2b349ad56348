# A snapshot whose values fit the limit is refused

**Open.** Failed calls. Found by an outside tester.

**How it showed.** A snapshot of 128 values of 8,192 bytes, exactly 1 MiB, was invalid under names of 250 bytes. It succeeded under names of 20.

**Cause.** `node.MaxSnapshotBytes` leaves 32 KiB for names and their overhead, which can take 134 KiB.

**Known fix.** Enforce the limit on values alone, and derive the frames' size from it. This has not been tried.

**Test.** `TestLongNamesTakeNothingFromASnapshotsValues`, which is expected to fail.
