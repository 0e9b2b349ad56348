# With `THESEUS_DRY_RUN=true`, `theseus delete NAME` really deleted

**Fixed.** Lost data, in plain use. Found by a tester of the commands.

**How it showed.** A clean-up script was rehearsed with the variable set. `delete --prefix` changed nothing, and `delete NAME` deleted its object, though with the flag it is refused. `THESEUS_IF_VERSION` was dropped beside `--prefix` in the same way.

**Cause.** Cobra checks a command's operands before it runs any hook, and the environment was read in a hook. `delete`, `restart` and `revoke` look at their flags in that check.

**Fix.** The environment is read as the first part of every command's check, and the hook is gone.
The same script could still have run `put` or `log delete`, which have no such flag, and would refuse it if it were typed. So while the variable is set, only commands with a dry run, and a list of those that change nothing, are run. A new command is refused until it is listed.

**Cost.** A variable that was meant for another command can now clash: `THESEUS_PREFIX` beside `delete NAME` is refused.

**Tests.** `TestEveryVariableIsReadBeforeAnyCheck`, for every flag of every command, and `TestARehearsalRunsNoCommandThatLacksADryRun`.
