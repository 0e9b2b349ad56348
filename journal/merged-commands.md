# Merging a Redis connection's commands on one key

**The problem.** Node's clients put all of a process's calls on one connection. Its commands on one key ran one after another, so a scoreboard took 12 `INCR`s a second across regions.
Replies come in order, so every other key waited behind them. The brief's scoreboard takes 2,000.

| option | verdict |
| --- | --- |
| [Chains](chains.md), as the native clients have | Not built. Sixteen under way give 190 a second, and the frontend would need the clients' rules for retries |
| Run the whole pipeline in order | [Tried before](bugs/redis-pipeline-order.md). It kept old writes alive for minutes |
| The native clients' merging: the last put, or the sum of adds | Not built. It leaves out `INCR` with `EXPIRE`, which is how rate limiters count, and `SET NX` and `APPEND` |
| Read the key, run them all, and swap | Not by itself. Hundreds of writers on one counter would starve each other, where adds never conflict |
| **Run them on the draft that `MULTI` uses, and fold its steps into one request** | Chosen. The commands needed no change, and it replaced the sharing of reads among `GET`s |

The longest run that needs no read goes first: a put, or an add with its last time to live, perhaps with a guess about presence as its condition.
If the first command needs the value, or the guess fails, they all run on the value that was found, and are sent as one swap.
If that loses, only a command that would have had to win a race by itself tries again. Any other is answered from the new value, or runs alone. So merging starves nothing that could not starve before.

## Rules that it has to keep

- **A write whose caller has gone doesn't begin.** The one request passes the same guard. A queue now drains in two requests, so writes wait for less long than they did. A failed write fails its whole group, or each would take its own 5 s.
- **A failed read fails only reads.** A `SET` behind it may be what mends an unreadable value.
- **Each command needs its own rights.** The draft checks them. A token that may only own a key merges nothing, since its rights depend on real versions.
- **A key that comes and goes is seen to.** `SET` and `DEL` of an absent key would otherwise be no change at all, and a `WATCH` would miss it. So no group ends with a key absent that it has set.
- **A `TTL` between an add and an `EXPIRE`** needs the expiry that the merged request would overwrite. The group ends there.

A group counts as one request against `requests_per_s`, as a native client's does. Its values count in full.

## The window

It held 128 commands, which would have allowed about 750 a second. It now holds 128 keys and 1,024 commands. Those that wait for a key share a goroutine, and are charged 512 bytes instead of 4 KB.

## What it gains

One connection now keeps up with 2,000 `INCR`s or `SET`s a second: see [the result](../results/features.md#a-shared-client). Given 20,000 at once, ioredis did 5,600 `INCR`s and 11,600 `SET`s a second, in order, in one run with round trips of 40 ms.
A `GET` of another key behind 100 `INCR`s took 160 ms, and had taken 7.2 s.

**What is left.** Another key's reply still waits for earlier ones, for up to two requests. A `MULTI` is not merged. A burst on different keys beyond the token's rate is refused, and not slowed.

## Tests

`TestMergedRedisCommandsAnswerAsSingleOnesDo` draws pipelines at random, and compares each reply with that of the same command by itself. `TestMergedRedisCommandsKeepTheirOrderThroughDeaths` checks a history through crashes, silent deaths and handovers.
