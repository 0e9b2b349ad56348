# A snapshot whose values fit the limit is refused

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** A snapshot of 128 values of 8,192 bytes, exactly 1 MiB, was invalid under names of 250 bytes. It succeeded under names of 20.

**Cause.** `node.MaxSnapshotBytes` leaves 32 KiB for names and their overhead, which can take 134 KiB.

**Fix.** The limit counts values alone. The answer can then be larger than a frame used to be, so the Go client says in its hello that it takes 1 MiB + 256 KiB. An earlier client would drop its connection at such a frame, and is told instead that the snapshot is too large for it. Requests keep their limit.

**Tests.** `TestLongNamesTakeNothingFromASnapshotsValues`, and `TestAnEarlierClientIsSentNoSnapshotThatItCannotTake`.
