# The Redis frontend: pipelines, read-modify-write commands and notifications

The frontend had `GET`, `SET`, `DEL` and `EXISTS`, and ran a connection's commands one at a time. Node's clients put all of a process's
calls on one connection, so 100 concurrent `GET`s took 4.1 s. Nothing expired, which broke session stores and caches.
The figures here are from [journal/runs/redis.md](runs/redis.md).

## Order in a pipeline

| option | verdict |
| --- | --- |
| one command at a time | What we had. It keeps all of Redis's order, and 100 `GET`s take 4.1 to 4.2 s. |
| run only consecutive reads at once | Not built. It looks safe, but it isn't Redis's order either: `GET ready`, `GET data` could read the data first. Writes would gain nothing. |
| order by key | Built. 100 `GET`s take 46 to 49 ms where one takes 41 to 46, and 100 `SET`s take 53 to 68. |

Ordering by key is what a pipeline gets from Redis Cluster, whose keys are on different servers. It has a price: `SET data`, `SET ready` in one
pipeline may take effect the other way round. A command with no key waits for everything before it, so `PING` is a fence. That rule was
wanted anyway, since `AUTH`, `HELLO` and `SUBSCRIBE` then change a session only while nothing else is using it.

Two `GET`s of one key can't overlap, or the second could return the older value. That would have left `redis-benchmark -P 16`, which uses one key,
as slow as before. So the `GET`s that had all arrived when a read began share that read. It went from 25 to 378 requests a second on one connection.

A reply's size is unknown until it has been read. Refusing replies that don't fit would have failed a pipeline of large values which used to work.
Instead the command drops its result, keeps its place on its key, and runs again when it is the oldest. This is safe only because a command
reserves room for its reply before it writes.

## Commands that need the old value

`INCR`, `SET NX`, `EXPIRE` and `DEL` are each one update. `GETSET`, `APPEND`, `SET IFEQ` and the rest could have become updates too, at two round trips
rather than three (85 ms against 127). But each would be a new action in the peer protocol, and the record of outcomes would have to keep old values.
They are a read and a conditional write instead. A failed condition returns the current version, so a retry needs no read. There is no backoff, as waiting
would only make that version stale. Any other failure ends the command, so a write in doubt is never followed by a second.

`DEL` was a read and then a delete, and two rivals could both count 1. It is now a delete on condition that the key exists. Conditions are refused during
an upgrade, and may be by a full server, so there it falls back to the old way.

`INCRBYFLOAT` adds with a 64-bit mantissa, as Redis does on x86. With a `float64`, 0.1 and 0.2 make 0.30000000000000004.

An overdue key could be hidden from `GET`, as Redis does. We don't, because two servers' clocks differ, and a key could then vanish and come back.
It stays until its delete is ordered. Two of Redis's tests fail for this.

## SCAN

Clients parse a cursor as a number, some as a `float64`, and our cursor holds a whole name. A cursor that was only a shard's number would need no state, but a page
would then be a whole shard, with no bound. So a server keeps its latest 16,384 cursors under random numbers. A cursor that it doesn't know is an error, never a wrong page.

## Notifications

A subscription is a watch without its values. It is confirmed only once the watch has its first state. Otherwise a change made just after the confirmation
could become part of that state, and never be announced. A watch knows versions and not commands, so the only events are `set` and `del`.
Redis can't end a single subscription, so a watch that fails closes the connection. A pattern must start with a place, since any other would watch every shard.

## Can the test fail?

`TestRedisCommandsAreAtomicThroughDeaths` failed when the loop's condition on the version was removed: all four keys broke the history check, and appends were lost.
It also failed when a place's notifications all named one key.
