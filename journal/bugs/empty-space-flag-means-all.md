# `restore --space ""` overwrote every space

**Fixed.** Lost data. Found by the tester of the operator's tools.

**How it showed.** `restore --existing overwrite --space "$UNSET"` exited 0, and undid writes in all of the backup's spaces.

**Cause.** An empty value gave an empty list, which means all. So it did for `backup`. Servers already refused it for `recover`.

**Fix.** Every flag that lists spaces refuses a value that names none. That includes `credentials token`.

**Test.** `TestAnEmptyListOfSpacesIsNotAll`.
