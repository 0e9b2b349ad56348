# `recover` reported success before its views were on disk

**Fixed.** A wrong answer to an operator, with no write lost. Suspected by reading, and then shown with a power cut.

**How it showed.** The only survivor had a slow disk, and lost its power as `recover` succeeded. The disk had the old views, in 2 runs of 2. So the shards were lost again, after the operator had been told that they served.

**Cause.** The server forced the views in memory, queued their records, and answered. No client's write could be lost so, since its own sync comes after theirs.

**Fix.** The command waits for its server's sync. If that takes too long, it says that the outcome is unknown, and that it is safe to run again.

It doesn't wait for the other heirs. Each had synced its part before the views were forced, and takes those from this server's gossip, also after a power cut.

**Test.** `TestARecoveryThatHasSucceededOutlivesAPowerCut`.
