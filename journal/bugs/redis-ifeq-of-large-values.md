# `SET IFEQ` with two values of 1 MiB ended its connection

**Fixed.** Failed calls. Found by a tester, as a lead.

**Cause.** A command could be twice as long as the largest value, which left no room for its other arguments.

**Fix.** It may be 16 KiB longer. That is also the cost.

**Test.** `TestGoRedis`.
