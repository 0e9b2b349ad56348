# Two simulated seeds of 70,000 fail, and have not been traced

**Open.** Failed calls. Found by a soak of the simulator.

**How it shows.** Both fail with the core of `2fb6ed3b`. Neither failed a check of the clients' answers before it stopped.

- **930021876:** a configuration doesn't mark a member whose disk says that it is a stand-in. That member had finished its backfill, and its disk then went back in time, so the check may only be too strict. That is not proven.
- **930047460:** with clocks an hour apart, a write ends as unknown although a majority is healthy.

**Test.** `TestTheSeedsThatFailedInTheLastSoak`, which is expected to fail.
