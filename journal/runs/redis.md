# Redis clients at 5f6502c

## Pipelines

Three servers on one busy machine, with round trips of 40, 80 and 120 ms, and a client in region a. The values are 1 KB, and the pipelines are redis-py's.
The two builds ran alternately, three times each. The machine's load makes the figures noisy.

| ms | 4d7cf3e | 5f6502c |
| --- | --- | --- |
| one `GET` | 44, 43, 42 | 41, 42, 46 |
| 100 `GET`s of different keys | 4,207, 4,099, 4,071 | 49, 46, 46 |
| 100 `SET`s of different keys | 5,111, 4,440, 4,312 | 60, 53, 68 |

The median of five was 44 ms for `SET`, 87 for `INCR`, 88 for `SET EX`, 88 for `DEL` and 127 for `GETSET`.
In one run each, `redis-benchmark -c 1 -t get` made 24 requests a second with both builds. With `-P 16` it made 25 before, and 378 after.

## Redis's own tests

These are Redis 7.0.15's, run against three servers with no emulated delay, with `--host`, `--port`, `--singledb` and `--durable`. The harness's opening `FLUSHALL` and
`FUNCTION FLUSH` were removed, and the keys were deleted between files. No test was changed. The harness skips 12 more, which need a second database or a server of its own.

| file | tests | passed by 4d7cf3e | passed by 5f6502c |
| --- | --- | --- | --- |
| `unit/type/string` | 76 | 1 | 50 |
| `unit/type/incr` | 25 | 4 | 21 |
| `unit/keyspace` | 43 | 7 | 10 |
| `unit/expire` | 66 | 2 | 51 |
| all | 210 | 14 | **132** |

| why the other 78 fail | tests |
| --- | --- |
| `MSET`, `MSETNX`, `RENAME` and `COPY` change several keys in one step | 19 |
| `FLUSHDB`, `KEYS`, `DBSIZE` and `RANDOMKEY` cover the whole database; many tests use them only to set up | 17 |
| lists, sets, hashes and streams don't exist | 16 |
| they look inside Redis, with `OBJECT`, `DEBUG`, `CONFIG`, `TIME` or its replication stream | 16 |
| `LCS` isn't built | 5 |
| a value is at most 1 MiB | 2 |
| they read a key 1 ms after its time, and a key may last up to a second longer | 2 |
| a time to live is at most 100 years | 1 |
