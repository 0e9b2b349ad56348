# Stand-ins

One 32-core machine with emulated round trips of 40, 80 and 120 ms, 60,000 objects and 13,000 operations a second.
"Votes" is the time from a death until a healthy server's `status` names the dead one in no shard, so that its shards can lose another.
"Copies" is the time until no shard at all is short of a complete copy. Both are in seconds, for each death in turn.
Every run was atomic, lost no write, and failed no read. None had a false alarm.

## One silent death at a time

`theseus bench workloads/targets/silent.json --set servers=N`, one run each.

| commit | servers | votes | copies | p99, ms | copied within / across regions |
| --- | --- | --- | --- | --- | --- |
| `5b90f49`, without stand-ins | 9 | as copies | 9.5, 9.75, 9.0, 9.25, 10.25 | 127 | 0.5 / 1.6 GB |
| `abf0727`, read every 0.25 s | 9 | 1.75 each | 7.0 each | 122 | 1.5 / 1.3 GB |
| `abf0727`, read every 0.25 s | 60 | 2.01, 1.75, 2.01, 2.01, 2.01 | 3.5, 3.52, 3.5, 3.5, 4.5 | 97 | 335 / 225 MB |
| `2432059` | 9 | **1.45, 1.45, 1.45, 1.40, 1.45** | 7.0, 6.0, 5.75, 6.25, 6.01 | 99 | 1.5 / 1.3 GB |
| `2432059` | 60 | **1.44, 1.40, 1.55, 1.60, 1.51** | 3.74, 3.75, 4.01, 3.75, 3.75 | 99 | 303 / 216 MB |

The sixty servers held the same data as the nine, about 47 MB each, so their copying says nothing of full size. `2432059` also retries writes, which is why its p99 is lower.

## Deaths close together

The two workloads ran side by side, and used 25 of the 32 cores. Seeds 1 and 2 ran on an earlier commit than seed 3.

| workload | seed | commit | votes | copies | writes with outcome unknown |
| --- | --- | --- | --- | --- | --- |
| `two-deaths` | 1 | `ebe357a` | 1.63, 3.88; 1.70, 4.20; 1.92, 3.38; 1.69, 5.69 | 6.9 to 11.9 | 1,145 |
| | 2 | `ebe357a` | 1.72, 3.72; 1.50, 3.76; 1.69, 3.44; 1.50, 3.75 | 7.3 to 12.2 | 1,042 |
| | 3 | `2432059` | 1.42, 2.17; 1.40, 2.16; 1.48, 2.04; 1.40, 2.30 | 6.0 to 10.7 | 0 |
| `three-deaths` | 1 | `ebe357a` | 2.24, 5.19; 4.81, 6.31; 2.46, 1.47; 3.30, 5.55 | 6.1 to 12.3 | 1,433 |
| | 2 | `ebe357a` | 2.45, 1.45; 3.26, 5.51; 2.37, 1.41; 2.26, 6.00 | 7.0 to 13.8 | 1,569 |
| | 3 | `2432059` | 2.30, 1.68; 2.24, 4.76; 2.33, 1.33; 2.76, 4.76 | 7.0 to 12.8 | 1 |

In `three-deaths` the first figure of each pair is for two servers at once, and is the time until both are replaced. With five copies a shard can lose another after the first of those swaps.

## Overload

The simulator's scenes (`TestStandInsAreInstalledUnderOverload`) time one swap:

| every running server | before the changes for overload | after |
| --- | --- | --- |
| takes up to 1.5 s over each sync | not done in 15 s, with three rival stand-ins | 6 to 7 s |
| freezes for 450 ms in every 700 | nobody invited in 10 s | 6 to 7 s |

On a busy machine, nine real servers and their clients shared three cores at about twice their capacity, so that nearly half of all operations failed. The votes were back after
11.8, 3.2 and 4.4 s before those changes, and 3.5, 3.3 and 10.6 s after. `status` itself took seconds to answer, so that run shows only that nothing was lost.

## A false alarm

In `TestAFalseAlarmIsCountedAndCopiesLittle`, a server that held 6.5 MB was voted out, and copied 33 KB on its return.

## Five copies, against `417efe0`

Nine servers with TLS shared eight to ten cores of a busy machine. The builds took turns, and the new one is `cf85e4c`. No run failed an operation or gave a wrong answer.

| event | build | votes | copies | settled |
| --- | --- | --- | --- | --- |
| two silent deaths in one region; 15,000 objects, 2,000 operations a second | `417efe0` | 2.2, 2.4, 2.2 | 7.3, 8.5, 9.1 | 8.5, 10.8, 10.3 |
| | new | 2.5, 2.2, 2.2 | 7.0, 7.0, 7.0 | 11.2, 11.8, 11.0 |
| a silent death as a drain begins; 20,000 objects, 2,760 operations a second | `417efe0` | 2.4, 2.3, 2.8 | 7.5, 7.8, 7.8 | 9.0, 9.3, 10.5 |
| | new | 1.9, 2.0, 2.2 | 7.3, 7.3, 7.2 | 10.0, 10.3, 11.0 |

The placement still settles about a second later than it did.
