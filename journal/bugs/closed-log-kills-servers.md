# A server whose log had lost its reader died at its next line

**Fixed.** Crash. Found by an outside tester.

**How it showed.** Six servers logged to pipes whose readers had ended. One was killed, and the other five died as they logged that.

**Cause.** Go ends a program that writes to a broken pipe on standard error, unless it handles SIGPIPE. Only `backup` did.

**Fix.** `server`, `controller`, `dev` and `backup` catch the signal. They don't ignore it, since a controller's hook would inherit that.
systemd takes a death by SIGHUP or SIGPIPE for a clean exit, so the unit now restarts after those too. That line has not run under a real systemd.

**Test.** `TestAServerOutlivesTheReaderOfItsLog/gone`.
