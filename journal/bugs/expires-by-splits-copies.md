# A client's choice of `expires_by` gave one version two expiries

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** A forged retry named another `expires_by` than its first attempt. Two servers then gave the object an hour to live, and the third two hours, under one version. Our own clients never do that.

**Cause.** The field came with [the fix of restored expiries](restore-stretches-expiry.md), and was left out of the hash that makes a write's id.

**Fix.** The id covers it, so the two requests are two writes.

**Cost.** An older build ignores the field, and makes another id. Only a restore sends it, so don't restore during a rolling upgrade: a write that was retried across the two builds could take effect twice.

**Test.** `TestWritesThatDifferHaveDifferentIDs`.
