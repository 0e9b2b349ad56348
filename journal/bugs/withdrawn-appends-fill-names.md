# Withdrawn appends escaped `new_names_per_s`

**Fixed.** Security, and failed calls. Found by a tester.

**How it showed.** With `new_names_per_s=5`, a token withdrew 3,400 appends in 20 s, each in a new place. They took 20 MB of names, and 54 of another client's 80 puts were refused as full.

**Cause.** A withdrawn step on a log wasn't counted. But a withdrawal puts a failure on record, which stores the place's records.

**Fix.** A withdrawal pays as the write at [its one name](withdrawal-tells-forbidden-names.md) would. For a log, that is one new name.

**Cost.** An honest client pays one more name for an append that ended as unknown.

**Test.** `TestAWithdrawnAppendCountsAsANewName`.
