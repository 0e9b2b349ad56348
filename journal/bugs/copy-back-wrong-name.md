# `copy-back` gave a saved value to the wrong object

**Fixed.** A wrong answer. Found by a tester of recoveries.

**How it showed.** A recovery left out the object `in-doubt/case-7`, which was saved as `lost+found/in-doubt/case-7.VERSION`. `copy-back` created `case-7`.

**Cause.** Values in doubt are saved in a folder of that name, and the command took it off every saved name.

**Fix.** Such an object is now saved under `in-doubt~/`, so `recover` doesn't list it as in doubt either. `copy-back` asks for its name. It also asks if a name in the folder lacks the number that every value in doubt has.

**Cost.** For such an object, `put-back` doesn't find a value that an earlier release displaced, and `copy-back` still takes that for one in doubt if it has a number. Give the name then.

**Test.** `TestACopyBackGuessesNoName`.
