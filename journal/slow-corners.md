# Slow corners: shared clients, bursts, listings and GetMany

**The problem.** Single calls were at their floor on every interface. A game's backend, which shares one client, met others: most of its conditional puts and updates of one name failed at 100 a second, and so did half of a burst.
[One benchmark](../docs/benchmarking.md#every-feature) now times them all, and [the result](../results/features.md) has the figures. Redis has [an entry of its own](merged-commands.md).
The benchmark, and the cures for listings and `GetMany`, began in [unreleased work](unreleased-work.md).

## Conditional writes of one name

Each waited for its turn, and took two round trips.

| option | verdict |
| --- | --- |
| `Unordered` in every client | Not built. A default that fails needs no option |
| Chain them | Not built. A follower is void unless its predecessor was applied, and nearly all of these fail |
| **Answer a failing condition as a read is answered** | Chosen. A failed condition is a read, and the queue already knew which reads an answer covers |
| **Merge puts that require only presence** | Chosen. Those are the only ones of which a run can succeed |

Only the answer to a conditional write is used so. After a get, a token that may not write would have been told that its condition had failed.

## Updates of one name

A client's calls were each other's rivals: all read one version, one won, and the rest backed off for up to 4 s.

| option | verdict |
| --- | --- |
| A queue | Not built. It gives 8 to 12 a second |
| **Rounds: one read, every function in turn, one swap** | Chosen. A round takes three round trips, however many calls it has |
| Skip the read after a round that won | Not built. A function that writes nothing needs a read that began after its call |
| Go past a function that has run for a second | Not built. Two slow ones would discard each other for ever. The time limit bounds the wait instead |

A function still runs on its caller's goroutine, promise chain or context, so that panics and request-scoped state stay where they were.

**Several backends** still race. With rounds alone, one that had lost a few times paused for up to 4 s, and all its calls ran out of time. So a pause is now at most a part of the time that the most urgent call has left.
These are the failures of 600 updates at 100 a second with a limit of 5 s, from TypeScript clients in three regions. Each is one run, and the four rows ran side by side.

| the longest pause | 4 clients | 8 | 16 |
| --- | --- | --- | --- |
| 4 s | 57 | 211 | 156 |
| a quarter of the time left | 0 | 21 | 38 |
| **a sixteenth** | 0 | 8 | 29 |
| almost none | 31 | 61 | 105 |

**The time limit** applied to each read and write, so a call with `timeoutMs: 2000` ran for 17 s. It now covers the call. Five seconds by default would have failed programs in which dozens of clients back off from each other, so the default is a minute.

## Bursts

A connection allows 1,024 requests under way, and an ordinary token 2,000 a second. The client sent everything, and had ten retries in hand.

| option | verdict |
| --- | --- |
| Retry such refusals with no budget | Not by itself. 5,000 calls would be sent two or three times each, in no order |
| The server stops reading | Not built. Pings would wait too, and the client would leave it as silent |
| **The hello gives the limits, and calls wait in the client** | Chosen. It replaced the rule that did this only for 5 s after a failover |

The hello doesn't give the limits on bytes, and other connections may share the subject. So a call in a burst may also retry beyond the budget, but only three times, and only if its token has a rate, or it would multiply a real overload.
The short test of overload failed before that last condition was added, and we suspected the pacing. But on three busy cores it collapsed in 2 runs of 4 at `64cf5cc6`, 3 of 4 just before this work, and 2 of 3 with it. It recovered too late in 0, 1 and 1 of those, and in 1 of 3 with no call ever waiting in the client.
A queue in a lasting overload would send every call with no time left, and writes would end as unknown. So a call gives up once two thirds of its time have gone in waiting.

## Listings

A page had 1,000 names. It asked 8 shards and then 32 more, of which it used 13.
Now the first 8 show how many are needed, and a page may have 50,000 names or 768 KB. Clients ask for a second's worth at the last page's pace, which includes the application's loop.

The unreleased work also put that density in the cursor, which saves a round trip for each page. We left it out: an older server refuses such a cursor, so a listing could fail during an upgrade.

An ordinary token's pages stay at 1,000, since its allowance for listings pays for about 12,000 names a second. A refusal of a later page no longer needs the retry budget.

## GetMany and MGET

Each had 128 reads under way. To begin with 900 takes one round trip, but 900 values of 64 KB are more than a connection may hold. So the first 128 show the sizes, and the rest go together if they fit.
`MGET` widens only within its connection's share of the token's limits, because a Redis client doesn't retry.

## TypeScript's CPU

Its listing of 100,000 and its `getMany` of 1,000 missed their targets, with the same round trips as Go's. The client's one thread works between those, so its CPU adds to the wait.
These figures are from a plain program, with no driver, on three cores that it shared with three TLS servers, on a very busy machine. Each is a run's median, and the runs went in turn.

| | ms | of which the client was busy |
| --- | --- | --- |
| list 100,000, at `50514f07` | 953, 984, 1,062 | 361, 367, 412 |
| **now** | 843, 879, 901 | 198, 212, 213 |
| `getMany` of 1,000, at `50514f07` | 174, 181, 182 | 102, 111, 115 |
| **now**, in a later set of runs | 150, 160, 162 | 84, 96, 104 |

| change | its own gain |
| --- | --- |
| one `TextDecoder` for all names. *We had guessed that this was the cause* | none that showed |
| a table of digests, in place of `Set`s of doubles | about 80 ms of a listing |
| one generator for each name, in place of three that were nested | about 80 ms of a listing |
| one timer and signal for a whole `getMany` | about a fifth of its CPU |
| `Object.assign` in place of a spread, for each attempt | within the noise, so not kept |

A process's first call is slower, as nothing has been compiled: 900 to 1,070 ms for the listing, and 280 to 320 for `getMany`. The benchmark also counts its driver's handling of every name, and was not run again.
To ask for the next page while the last is being yielded would hide the rest of a listing's CPU. We didn't: a page must be asked for after the absences that the view has dropped.
`getMany` is still a full call for each name, with its turn, view and retries, and garbage collection is the largest item at 17%. Only a request for many names would reach 100 ms.

## A winner that yields

We guessed that clients near a quorum win round after round, and starve the rest. So we tried having a winner that has seen a rival pause before its next round, for some multiple of its write's time.
These are the failures of 1,200 updates at about 100 a second with a limit of 5 s, from TypeScript clients in three regions. The rows ran side by side.

| the winner's pause | 2 clients, and their median | 8, in three runs | 16 |
| --- | --- | --- | --- |
| **none** | 0; 359 ms | 0, 1, 29 | 122 |
| twice its write | 0; 373 ms | 62, 0, 0 | 150 |
| four times | 0; 444 ms | 0, 4, 0 | 131 |
| eight times | 0; 652 ms | 0, 0, 0 | 68 |

Only the longest pause helps, and it nearly doubles the wait in the usual case of few rivals. It is not kept. Sixteen clients would need about 3 s for one round each, even in perfect order.

## What is left

- Eight or more clients that keep updating one object still fail some calls. Only an update that the servers compute, as an add is, would cure that.
- A client's bounded adds, commits and calls of `Transact` on one name still go one at a time, or as rivals.
- A rare prefix asks all 2,048 shards, in three rounds. One message for all the shards that two servers share would cure that.
- A shard gives 1,000 names for each round trip, so a listing of one large place is no faster.
- TypeScript and C# are slow with 64 KB values in the benchmark. Their drivers carry values in hex: without its driver, TypeScript read 100 of them in 105 ms, against 407. We didn't time C# so.
- TypeScript spends about 100 µs on a call, with a flat profile. So its `getMany` of 1,000 takes two round trips and about 75 ms more.
