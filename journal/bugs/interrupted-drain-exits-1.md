# An interrupted `theseus drain` exited 1, though the server drained

**Fixed.** A broken promise. Found by an outside tester.

**How it showed.** Ctrl-C or `timeout` ended the command while it followed a drain. Its text said that the drain goes on, but status 1 says that nothing was applied.

**Cause.** That error had no status of its own.

**Fix.** It exits 6, like every other end at which the disk must be kept. `init` had the same mistake, if it started the cluster and then couldn't read its status. It now exits 4, which has no test.

**Test.** `TestAnInterruptedDrainCommandSaysToKeepTheDisk`.
