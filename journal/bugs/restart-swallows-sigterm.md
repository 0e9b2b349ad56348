# SIGTERM during a restart was swallowed

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** A server that got SIGUSR1 and then SIGTERM exited 75 with all its shards. Nothing started it again, and the others waited three minutes for it, one death away from losing majorities.

**Cause.** The server took the first order that came, and looked for no other.

**Fix.** A drain outranks a restart. One that is still waiting its turn becomes a drain at once. One that has been announced is finished, and the process then opens its disk again and drains.
The notice counts from the signal. `theseus drain` does the same.

**Cost.** In the second case the restart takes a few seconds of the notice.

**Test.** `TestASignalDuringARestartDrains`, in `internal/server`.
