# An orphan's saved values kept its shard short of a copy for minutes

**Fixed.** A hang. The outside check found it during unreleased work, whose logs left many saved values. A merge across a recovery now does too.

**Cause.** The only servers that could take a seat kept an orphan until its saved versions were on a quorum. Those went one at a time, about two a second.

**Fix.** A copy hands on 32 at once, and goes on as soon as one ends. The time still grows with their number.

**Test.** `TestSavedVersionsAreHandedOnTogether`.
