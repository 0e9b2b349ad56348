# A backup took an empty page of a listing for an empty path

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** Against a mock of S3 that also ignored `If-None-Match`, a backup overwrote an older one, and exited 0. No provider is known to do both.

**Cause.** A page may have no keys and yet not be the last. We asked for one page.

**Fix.** The listing goes on until it has a key, or ends.

**Test.** `TestAnEmptyPageIsNoEmptyPath`.
