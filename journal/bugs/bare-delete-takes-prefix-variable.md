# With `THESEUS_PREFIX` set, a bare `theseus delete` removed the whole prefix

**Fixed** before any release had it. Found by a tester of [the fix for variables](dry-run-variable-deletes.md), which caused it.

**How it showed.** The variable was exported for a backup. `theseus delete $name`, with an empty name, deleted three objects, where it used to print its usage.

**Cause.** Variables now count before the operands are checked, so one could stand in for them. We saw that as we made the change, and let it be because the help says that every flag has a variable. That was wrong.

**Fix.** A flag that takes the place of a command's operands must be typed: `delete --prefix`, `restart --all`, and `revoke --forget-after` with no subject.

**Test.** `TestNoVariableStandsInForMissingOperands`.
