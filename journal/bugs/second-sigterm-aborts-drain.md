# A second SIGTERM aborted a drain

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** The runbook has a notice handler send SIGTERM. systemd sends another when the machine then shuts down, and the server exited 1 with its shards still on it.

**Fix.** Only SIGINT stops a drain.

**Test.** `TestOnlyAnInterruptStopsADrain`, in `test/faults`.
