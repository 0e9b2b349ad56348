# The restore of one prefix opened a place that another had half written

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** The restore of `ledger/` was interrupted, and that of `settings/` then exited 0. The place showed a credit without its debit.

**Cause.** `overwrite` took over any mark.

**Fix.** The mark has its backup's prefix. Another backup takes it over only if that covers as much.

**Test.** `TestWhichRestoreMayFinishAPlace`.
