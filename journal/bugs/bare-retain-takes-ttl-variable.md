# With `THESEUS_TTL` set, `theseus log retain NAME` replaced the retention that it was asked to print

**Fixed.** Found by a tester of [the fix for a bare delete](bare-delete-takes-prefix-variable.md), which missed this command. Later entries expired.

**Cause.** The command prints a log's limits unless it is given one, and a variable that was meant for puts counted as that.

**Fix.** Its limits must be typed.

**Test.** `TestNoVariableStandsInForMissingOperands`.
