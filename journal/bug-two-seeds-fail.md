# Two simulated seeds of 70,000 fail, and have not been traced

**Open.** Failed calls. Found by a soak of the simulator.

**How it shows.** Both fail with the core of `2fb6ed3b`. Neither failed a check of the clients' answers before it stopped.

- **930021876:** after disks have gone back in time, a configuration doesn't mark a member whose disk says that it is a stand-in. Quorums ignore the mark, but it tells others whom not to copy from. So this needs tracing before it can be called harmless.
- **930047460:** with clocks an hour apart, a write ends as unknown although a majority is healthy.

**Test.** `TestTheSeedsThatFailedInTheLastSoak`, which is expected to fail.
