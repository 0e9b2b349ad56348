# After an outage of four seconds, go-redis and ioredis stayed connected with no subscription

**Fixed.** Wrong answer, as an application sees it: its copy of the keys stays stale. Found by CI, in `TestRedisCommandsAreAtomicThroughDeaths`.

**Cause.** No event was lost. A watch that can't read its place for 2 s ends, and the server closes the subscriber's connection. The library connects and subscribes again by itself.
If the outage lasted, that was answered `UNAVAILABLE`, and the connection stayed open. go-redis's `Channel` discards the error, ioredis only emits it, and neither tries again.

**How we knew.** Our first guess was the recent reuse of buffers and calls, and it was wrong. Six full runs side by side on four cores passed.
With every disk stalled for 1 to 3 s before half of the strikes, 6 short runs of 13 failed with CI's message. Those were exactly the runs in which a subscriber had been refused.
CI's run didn't record the refusal. But its logs have a restart that came about eight seconds late, and later a server that was sick from a slow disk.

**Fix.** A subscription that can't begin for now ends as one that can't go on: the server sends the earlier replies, and closes the connection. Event streams over HTTP already had such a rule.

| option | why not |
| --- | --- |
| Send the error, and then close | By its source, ioredis forgets a subscription that has been answered with an error, but sends an unanswered one again |
| Wait until the watch can begin | A client stays on a server that is cut off, where a load balancer would give it another |

Two servers of three were paused for 10 s, and a key was written afterwards:

| subscriber | heard of it before | now |
| --- | --- | --- |
| go-redis 9.24 | no | yes |
| ioredis 6.2 | no | yes |
| node-redis 6.4 | yes | yes |

With the stalled disks, all 35 runs now pass.

**What is left.** A refusal for a token's rights or limits is still an error on an open connection. Its owner must be told, and to connect again would not help.

**Tests.** `TestALibrarySubscribesByItselfAfterAnOutage`, `TestASubscriptionThatCannotBeginEndsItsPipeline`.
