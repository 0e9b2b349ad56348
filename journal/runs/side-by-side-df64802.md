# The last build, side by side

This repeats [an earlier series](side-by-side.md) at `df64802`, whose load generator no longer begins late. That page has the commands, and says what the columns mean.
The machine was a 32-core virtual one (Intel Xeon), faster than that series', so compare only within this page. Its cores waited for the host for 5 s in all, in 29 minutes.

Every server has two pinned cores, and all sync to one disk. Delays are emulated, there is no TLS, and the runs last 6 to 60 s. The systems took turns, three times over.
No run was repeated or left out, and every run passed its check of atomicity and its read-back. [The reports](reports/side-by-side-df64802.jsonl) lack only their plots and their rows for each server.
A few compilations ran on two of the generator's cores during the first nine minutes, which were the calm runs against `4d7cf3e` and those at 80,000 a second.

## Three servers each: Theseus, the baseline and etcd

| workload | system | run | p50 | p99 | p99 of all | failed | CPU µs/op | bytes | late | stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a hot object | `df64802` | 1 | 44 / 44 / 85 | 51 / 52 / 90 | 88 | 0 | 206 | 0.65 | 1 | 91 |
|  | `df64802` | 2 | 44 / 44 / 85 | 50 / 53 / 91 | 88 | 0 | 208 | 0.64 | 1 | 91 |
|  | `df64802` | 3 | 45 / 45 / 85 | 54 / 54 / 92 | 89 | 0 | 236 | 0.62 | 1 | 96 |
|  | baseline | 1 | 84 / 84 / 163 | 87 / 87 / 169 | 116 | 0 | 309 | 0.87 | 1 | 169 |
|  | baseline | 2 | 84 / 84 / 163 | 87 / 93 / 165 | 127 | 0 | 314 | 0.89 | 1 | 168 |
|  | baseline | 3 | 84 / 84 / 163 | 87 / 85 / 166 | 127 | 0 | 331 | 0.90 | 1 | 169 |
|  | etcd | 1 | 134 / 67 / 198 | 182 / 90 / 265 | 258 | 0 | 424 | 1.37 | 0 | 275 |
|  | etcd | 2 | 136 / 69 / 198 | 185 / 94 / 269 | 260 | 0 | 456 | 1.37 | 0 | 282 |
|  | etcd | 3 | 136 / 68 / 199 | 183 / 93 / 267 | 259 | 0 | 451 | 1.37 | 0 | 274 |
| a killed server | `df64802` | 1 | 125 / 125 / 125 | 201 / 165 / 240 | 154 | 0 | 134 | 0.55 | 1 | 803 |
|  | `df64802` | 2 | 125 / 124 / 125 | 137 / 164 / 240 | 138 | 0 | 130 | 0.55 | 1 | 788 |
|  | `df64802` | 3 | 125 / 124 / 124 | 137 / 154 / 239 | 134 | 0 | 131 | 0.54 | 1 | 779 |
|  | baseline | 1 | 244 / 243 / 243 | 306 / 259 / 250 | 246 | 69 | 177 | 0.63 | 1 | 866 |
|  | baseline | 2 | 244 / 244 / 243 | 308 / 263 / 250 | 246 | 69 | 177 | 0.63 | 1 | 866 |
|  | baseline | 3 | 243 / 244 / 244 | 308 / ∞ / 308 | 245 | 82 | 174 | 0.65 | 1 | 894 |
|  | etcd | 1 | 225 / 3,826 / 450 | ∞ / ∞ / ∞ | ∞ | 14,711 | 259 | 2.84 | 1 | 8,380 |
|  | etcd | 2 | 445 / 4,211 / 230 | ∞ / ∞ / ∞ | ∞ | 15,538 | 258 | 2.92 | 1 | 9,350 |
|  | etcd | 3 | 454 / 3,973 / 239 | ∞ / ∞ / ∞ | ∞ | 15,499 | 246 | 3.04 | 1 | 8,451 |
| 10,000 a second | `df64802` | 1 | 46 / 46 / 86 | 55 / 54 / 97 | 89 | 0 | 189 | 1.04 | 1 | 109 |
|  | `df64802` | 2 | 46 / 46 / 86 | 54 / 54 / 95 | 89 | 0 | 194 | 1.04 | 1 | 101 |
|  | `df64802` | 3 | 46 / 45 / 86 | 54 / 55 / 94 | 88 | 0 | 189 | 1.04 | 1 | 98 |
|  | baseline | 1 | 84 / 84 / 163 | 92 / 93 / 172 | 164 | 0 | 277 | 1.12 | 1 | 187 |
|  | baseline | 2 | 84 / 84 / 163 | 89 / 90 / 171 | 164 | 0 | 267 | 1.11 | 1 | 174 |
|  | baseline | 3 | 84 / 84 / 164 | 90 / 89 / 169 | 164 | 0 | 276 | 1.11 | 1 | 171 |
|  | etcd | 1 | 144 / 73 / 214 | 202 / 105 / 294 | 284 | 0 | 295 | 1.35 | 0 | 307 |
|  | etcd | 2 | 143 / 73 / 217 | 201 / 106 / 298 | 286 | 0 | 301 | 1.35 | 0 | 318 |
|  | etcd | 3 | 148 / 73 / 218 | 214 / 109 / 300 | 290 | 0 | 303 | 1.35 | 0 | 342 |
| 20,000 a second | `df64802` | 1 | 47 / 47 / 87 | 60 / 60 / 100 | 91 | 0 | 138 | 1.04 | 1 | 112 |
|  | `df64802` | 2 | 47 / 47 / 87 | 65 / 66 / 108 | 93 | 0 | 139 | 1.04 | 1 | 142 |
|  | `df64802` | 3 | 47 / 47 / 87 | 63 / 65 / 99 | 91 | 0 | 136 | 1.04 | 1 | 105 |
|  | baseline | 1 | 85 / 85 / 164 | 93 / 93 / 172 | 165 | 0 | 177 | 1.12 | 1 | 177 |
|  | baseline | 2 | 85 / 85 / 164 | 94 / 93 / 174 | 165 | 0 | 178 | 1.13 | 1 | 182 |
|  | baseline | 3 | 85 / 84 / 164 | 94 / 93 / 174 | 165 | 0 | 176 | 1.12 | 1 | 177 |
|  | etcd | 1 | 178 / 88 / 261 | 273 / 143 / 372 | 353 | 0 | 201 | 1.34 | 1 | 416 |
|  | etcd | 2 | 189 / 93 / 269 | 284 / 157 / 396 | 376 | 0 | 209 | 1.34 | 1 | 443 |
|  | etcd | 3 | 181 / 93 / 261 | 267 / 156 / 378 | 353 | 0 | 204 | 1.34 | 1 | 431 |
| 50,000 a second | `df64802` | 1 | 51 / 50 / 91 | 105 / 122 / 155 | 120 | 0 | 79 | 1.02 | 1 | 184 |
|  | `df64802` | 2 | 50 / 50 / 90 | 86 / 88 / 128 | 105 | 0 | 80 | 1.02 | 1 | 155 |
|  | `df64802` | 3 | 50 / 50 / 90 | 101 / 97 / 140 | 119 | 0 | 81 | 1.02 | 1 | 157 |
|  | baseline | 1 | 92 / 93 / 173 | 142 / 133 / 214 | 181 | 0 | 88 | 1.11 | 6 | 236 |
|  | baseline | 2 | 93 / 91 / 173 | 172 / 173 / 232 | 181 | 0 | 89 | 1.12 | 8 | 261 |
|  | baseline | 3 | 92 / 94 / 171 | 141 / 152 / 207 | 180 | 0 | 92 | 1.10 | 6 | 234 |

| a killed server, in each run | other servers' clients: slowest success | their failures | its own clients: slowest success | their failures |
| --- | --- | --- | --- | --- |
| `df64802` | 385; 444; 460 | 0; 0; 0 | 803; 788; 779 | 0; 0; 0 |
| baseline | 361; 359; 360 | 0; 0; 0 | 295; 291; 303 | 69; 69; 82 |
| etcd | 2,686; 2,231; 3,070 | 2,852; 2,288; 3,512 | 5,000; 5,000; 5,002 | 11,859; 13,250; 11,987 |

- Every run here held its rate, by the earlier series' limits. etcd was not offered more than 20,000 a second, so this series doesn't show its limit. On the other machine it held 10,000, and not 20,000.
- By the medians Theseus used 0.63 of etcd's CPU at 10,000 a second, and **0.68** at 20,000. The target is two thirds.

## Against the release before

| workload | system | run | p50 | p99 | p99 of all | failed | CPU µs/op | bytes | late | stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm `handover.json` | `df64802` | 1 | 44 / 43 / 85 | 51 / 50 / 92 | 88 | 0 | 346 | 0.75 | 1 | 98 |
|  | `df64802` | 2 | 43 / 43 / 85 | 51 / 50 / 92 | 89 | 0 | 338 | 0.75 | 1 | 93 |
|  | `df64802` | 3 | 44 / 43 / 85 | 50 / 50 / 91 | 88 | 0 | 335 | 0.75 | 1 | 95 |
|  | `4d7cf3e` | 1 | 43 / 43 / 84 | 49 / 49 / 90 | 88 | 0 | 332 | 0.78 | 1 | 92 |
|  | `4d7cf3e` | 2 | 43 / 43 / 84 | 49 / 49 / 90 | 88 | 0 | 342 | 0.78 | 1 | 96 |
|  | `4d7cf3e` | 3 | 43 / 43 / 84 | 48 / 48 / 90 | 87 | 0 | 321 | 0.79 | 1 | 95 |
| with its replacements | `df64802` | 1 | 44 / 44 / 86 | 52 / 53 / 95 | 90 | 0 | 480 | 0.81 | 1 | 160 |
|  | `df64802` | 2 | 44 / 44 / 86 | 53 / 52 / 95 | 90 | 0 | 470 | 0.81 | 1 | 169 |
|  | `df64802` | 3 | 44 / 44 / 86 | 51 / 51 / 95 | 90 | 0 | 494 | 0.79 | 1 | 160 |
|  | `4d7cf3e` | 1 | 43 / 43 / 84 | 50 / 50 / 93 | 88 | 0 | 459 | 0.84 | 1 | 99 |
|  | `4d7cf3e` | 2 | 43 / 43 / 84 | 50 / 50 / 93 | 88 | 0 | 467 | 0.83 | 1 | 139 |
|  | `4d7cf3e` | 3 | 43 / 43 / 84 | 52 / 51 / 92 | 88 | 0 | 493 | 0.83 | 1 | 99 |
| a calm tenth of Driftline | `df64802` | 1 | 47 / 47 / 89 | 79 / 82 / 116 | 99 | 0 | 143 | 0.84 | 1 | 171 |
|  | `df64802` | 2 | 48 / 47 / 89 | 69 / 77 / 115 | 99 | 0 | 144 | 0.84 | 1 | 151 |
|  | `df64802` | 3 | 47 / 47 / 88 | 78 / 72 / 108 | 95 | 0 | 143 | 0.85 | 1 | 140 |
|  | `4d7cf3e` | 1 | 44 / 44 / 85 | 59 / 59 / 100 | 91 | 0 | 149 | 0.89 | 1 | 112 |
|  | `4d7cf3e` | 2 | 44 / 44 / 85 | 304 / 335 / 271 | 244 | 0 | 156 | 0.93 | 75 | 963 |
|  | `4d7cf3e` | 3 | 44 / 44 / 85 | 59 / 59 / 100 | 91 | 0 | 151 | 0.89 | 1 | 117 |
| three servers at 80,000 a second | `df64802` | 1 | 86 / 88 / 122 | 327 / 331 / 327 | 263 | 0 | 61 | 0.99 | 2 | 424 |
|  | `df64802` | 2 | 82 / 81 / 115 | 263 / 368 / 249 | 242 | 0 | 62 | 1.00 | 4 | 436 |
|  | `df64802` | 3 | 78 / 77 / 112 | 273 / 192 / 423 | 282 | 0 | 62 | 0.98 | 2 | 485 |
|  | `4d7cf3e` | 1 | 51 / 51 / 91 | 91 / 86 / 131 | 109 | 0 | 57 | 1.01 | 1 | 153 |
|  | `4d7cf3e` | 2 | 52 / 52 / 92 | 101 / 107 / 175 | 129 | 0 | 57 | 1.02 | 4 | 232 |
|  | `4d7cf3e` | 3 | 125 / 129 / 79 | 509 / 563 / 604 | 517 | 2,133 | 61 | 1.08 | 94 | 1,671 |

Both builds kept 27 of 27 notices. The generator was late in both of `4d7cf3e`'s bad runs. The compilations may have caused that, or its generator's [own bug](../busy-servers.md#the-collapses-began-in-the-load-generator).

| medians | p99 of all (target: within 3%) | CPU for an operation (target: within 5%) |
| --- | --- | --- |
| calm `handover.json` | 0.6% more | 2% more |
| with its replacements | 2.3% more | 3% more |
| a calm tenth of Driftline | **8% more**, and about 20 ms more for the slowest kind from region a | 5% less |
| three servers at 80,000 a second | **twice as long** | **9% more** |

On a tenth of Driftline, `4d7cf3e` met the target of 60 / 60 / 100 in two runs of three, and `df64802` **in none**. [The cause is garbage collection](../collector.md#the-longer-tail-is-the-collectors).

## The scoreboard

| run | add p50 | add p99 (target 70 / 70 / 110) | swap p99 | plain write p99 | stall (target 1,000) | CPU µs/op |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 92 / 93 / 133 | **148 / 134 / 199** | 339 / 337 / 378 | 60 / 59 / 125 | 700 | 342 |
| 2 | 92 / 93 / 133 | **137 / 132 / 193** | 339 / 337 / 378 | 60 / 59 / 125 | 709 | 339 |
| 3 | 92 / 93 / 133 | **137 / 130 / 200** | 339 / 339 / 378 | 57 / 57 / 122 | 700 | 346 |

Every total was exact (129,718 adds), nothing failed, and every notice was kept. The victim was in region c each time. Another server could be lost 1.4 s after its death.
Swaps take 40 to 70 ms longer at p99 than in the earlier series, which had shorter [turns](../read-modify-write.md#the-first-turns-were-fair-only-by-luck).

## What the tail of a calm tenth comes from

These runs followed, with 60,000 objects and 14 s each, while the tests ran on two other cores. Each entry is one run's p99 of region a's reads, which never wait for a sync.

| build | data in memory | data on the disk |
| --- | --- | --- |
| `4d7cf3e` | 56; 64; 58; 62; 60 | 56 |
| `df64802` | 66; 71; 67; 66; 75 | 66 |
| with no gap between commits | 65; 70 | 65 |
| with no cycles | 67; 67 | 286 |
| with writes of a fixed size to files of values | 69; 68 | 341, and 19,329 operations failed |
| with all three | | 123 |
| `4d7cf3e` with `GOGC=off` | 60 | |
| `df64802` with `GOGC=off` | **51** | |

In that last run the slowest kinds had a p99 of 57 / 57 / 95. The last three runs in each of the first two rows were being profiled or traced. The disk was shared with the tests, so its three bad runs may be theirs.
In one more pair, with two processors for each server but no pinning, both builds had 57.

| one collection, in eight from four servers | `4d7cf3e` | `df64802` |
| --- | --- | --- |
| heap scanned, MB | 11.7 to 12.1 | 15.3 to 15.9 |
| marking, ms by the clock | 29 to 57, median 36 | 34 to 78, median 53 |
