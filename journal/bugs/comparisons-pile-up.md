# A member that was far behind paused at every page, and fetched each value several times

**Fixed.** Slow repair. Found by the simulator, in seeds 17000002885 at `823d7fb8` and 17000005351 at `28bd4a74`.

**Cause.** Anti-entropy waited a peer's timeout before each page, in case what it lacked was on its way. When that outlasted a rotation, the rotation began another comparison of the same shard.
Four ran in step, and each fetched every value.

**Fix.** A pull stops waiting once a wait has brought nothing. A shard has one comparison at a time, and one that is asked for meanwhile follows it.

**Test.** `TestAMemberThatIsFarBehindComparesOnceAndWithoutPauses`.
