# An add that was applied exited 1

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** With its output on a full disk, `add coins 5` added 5 and exited 1, which means that nothing was changed. `credentials token` printed nothing and exited 0.

**Cause.** A failure to print was an error like any other in some commands, and was ignored in the rest.

**Fix.** Every command prints through one writer, which remembers a failure. `conclude` then gives 4, unless the command is listed as one that only reads. A new status would have been more exact, but scripts already know not to repeat after 4.

**Cost.** None.

**Test.** `TestACommandThatCannotPrintSaysWhetherItChangedAnything`.
