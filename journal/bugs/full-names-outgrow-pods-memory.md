# With names near their limit, a burst of large writes takes every server past the chart's 2 GiB

**Open.** Crash or hang. Found by a tester of overloads. Not rerun since `50514f07`.

**How it shows.** Three servers held 950,000 names, and 150 Redis connections wrote values of 1 MB. Each reached 2,063 to 2,262 MiB, in 3 of 3 runs. With `GOMEMLIMIT=1800MiB` it was 1,814, in one.

**Cause.** The default of `--names-mb` rose from 384 to 704, and the chart's limit stayed. Names, buffers and the collector's room are each bounded, but their sum isn't.

**Proposed fix.** Derive Go's memory limit, and the default for names, from the memory that the server has.
