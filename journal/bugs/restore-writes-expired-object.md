# A restore wrote an object that had expired while it waited

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** By reading, and then in the test. With `--existing overwrite`, an object whose time ran out between two tries replaced the live one, with a millisecond to live. Had it run out sooner, it would have been left out.

**Cause.** The expiry was looked at only before the first try.

**Fix.** It is looked at before each.

**Cost.** None.

**Test.** `TestAnObjectThatExpiresBetweenTriesOverwritesNothing`, in `internal/ops/backup`.
