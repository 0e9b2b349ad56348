# The side that gave way emptied a space of the side that was kept

**Fixed.** Lost data. Found by a tester of recoveries.

**How it showed.** Both sides of a cut ran the command that `recover` printed. A space with `--regions` lay whole on one side, which never stopped serving it, and the operator kept that side. Then 29 of its 30 objects were absent, and only under `lost+found/`. The 30th had the other side's value.

**Cause.** `--give-way` gave up only the spaces that both sides had recovered. The loser's empty recovery of this one stood, and overruled the running copies once the sides met.

**Fix.** The flag gives up every recovery that the kept side lacks (`Recoveries.WayOut`). That was already so when both sides had made a space, and so it also ends [the clash that came after the flag was printed](give-way-ignores-new-spaces.md). `recover` now warns of a space in whose listed regions no server can be reached.

**What else was considered.** The loser could keep its recovery of a space in which the other side has no majority. But it would judge that by the rivals that it happens to have met, and one that is down just then would lose its data.

**Cost.** If a space's majority is really gone, and only the side that gives way had recovered it, it needs `recover` again. That brings back what the side had written.

**Tests.** `TestGivingWayChangesNoSpaceOfTheSideThatIsKept` has both kinds of space, on real processes. `TestASideGivesUpEveryRecoveryThatTheOtherLacks` has the rule.
