# `EXPIREAT` with `GT` or `LT` answered at random for a key's own date

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** With no fault, `EXPIREAT k D GT` and `LT` replied 1 about half the time when the key's date was already `D`.

**Cause.** They compared two times to live that were taken at different moments. One date was also stored as up to 1 ms apart.

**Fix.** A read tells the frontend the date itself. Dates are stored to the microsecond, and two that are under half a millisecond apart are equal. `EXPIRETIME` uses the same date.

**Cost.** None. A date is still put off by as much as the cluster clock leads the server's own, so that it never passes too soon.
If that lead differs by half a millisecond between two commands, as it may at two servers, so do their dates.

**Test.** `TestAKeysOwnDateIsNeitherGreaterNorLess`, in `internal/frontend/resp`.
