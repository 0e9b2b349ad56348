# `--token-file` was ignored while `THESEUS_TOKEN` was set

**Fixed.** A command ran with an administrator's rights, though it named a token that may only read. Found by a tester of the commands.

**How it showed.** With the administrator's token exported, `delete NAME --token-file reader.token` deleted the object.

**Cause.** `--token` beats `--token-file`, and by the time that was decided, the variable had been copied into `--token`.

**Fix.** Whichever of the two is typed keeps the other's variable from being read. That also covers `--token "$UNSET"` beside `THESEUS_TOKEN_FILE`. If both are typed, `--token` still wins, as the help has always said.

**Test.** `TestATypedTokenOrFileBeatsTheOthersVariable`.
