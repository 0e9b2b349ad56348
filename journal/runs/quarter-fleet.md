# A quarter fleet on separate machines

`quarter.json` on fifteen servers, each with two cores of a shared virtual machine, with TLS. Six more machines made the load of 75,000 operations a second.
The regions were 40, 80 and 120 ms apart. Every build was loaded by the newer generator. Three figures together are from a / b / c, and latencies are in ms.
No run gave a wrong answer. Three [raw reports](reports) begin with `quarter-`.

**The machines were noisy.** Their hosts kept back up to half of the CPU time that a machine asked for, which we call steal. One build's p99 differed by up to 2.5 times from run to run. So only CPU and memory can be compared closely.

## The last series

This is every run on one fleet, over seventy minutes. [Surges](surges.md) has its runs with a crowd of connections and with overload, and [the journal](../event-loop.md#when-helpers-start) has six calm runs that compare settings of the loop.

### Calm, the skeleton, and replacements

These ran in turn at `dade349`. The calm runs measured 25 s, and the skeleton's 20. The others measured 60 s, with four replacements and a death. No call failed, and every notice was kept.

| run | p50 | p99 | p99 of all | µs of CPU | until another server can be lost; until every copy is complete |
| --- | --- | --- | --- | --- | --- |
| calm | 64 / 60 / 99 | 137 / 165 / 182 | 168 | 164 | |
| skeleton | 56 / 59 / 98 | 114 / 114 / 178 | | 91 | |
| replacements | 68 / 64 / 103 | 242 / 174 / 212 | 211 | 182 | 1.4 s; 12.6 s |
| calm | 89 / 74 / 104 | 324 / 257 / 211 | 279 | 173 | |
| skeleton | 63 / 55 / 99 | 174 / 134 / 174 | | 91 | |
| replacements | 63 / 61 / 119 | 149 / 167 / 363 | 289 | 182 | 1.5 s; 24.8 s |
| calm | 66 / 71 / 97 | 188 / 225 / 215 | 211 | 163 | |
| skeleton | 61 / 59 / 99 | 468 / 973 / 1,266 | | 92 | |
| replacements | 67 / 74 / 108 | 178 / 243 / 281 | 244 | 185 | 1.8 s; 15.1 s |

By the medians of three:

| | target | `417efe0`, on an earlier fleet | `dade349` |
| --- | --- | --- | --- |
| calm p50 over the skeleton's, ms | 5 | 19 / 19 / 14 | 4 / **12** / 0 |
| calm p99 over the skeleton's | 1.5 times | 2.1 / 3.4 / 1.8 | 1.1 / **1.7** / 1.2 |
| p99 with replacements, over calm | 1.25 times | 2.9 / 1.2 / 5.1 | 0.95 / 0.77 / **1.33** |

Single pairs gave up to 1.76 times calm, and as little as 0.46. Every copy was complete in 12.6 to 24.8 s. `417efe0` took 31 s in [its one run at this size](#while-servers-are-replaced), and 8 to 12 s on sixty servers, which share that work more widely.

### The highest rate

Each run was calm, and measured 15 to 25 s. A cell is the p99, and ∞ means that over 1% of the calls failed.

| thousands a second | `417efe0` | `38f371c` | `2f22c6a` | the skeleton |
| --- | --- | --- | --- | --- |
| 75 | 214 / 237 / 277 | see above | | see above; earlier 1,241 / 666 / 13,926 and 230 / 343 / 952 |
| 100 | 182 / 204 / 262 | 264 / 163 / 206 | | over 7,000 everywhere, twice |
| 125 | 522 / ∞ / 367 | **193 / 251 / 236** | 326 / 218 / ∞ | over 10,000 |
| 150 | | | 309 / 344 / ∞ | |

So `417efe0` stayed under twice its calm p99 up to 100,000 a second, and `38f371c` up to 125,000. **The last build's two runs failed 44,964 and 73,438 calls,** all in region c.
In both, an idle echo from one of that region's load machines stalled for over a second. We did not repeat them.

The skeleton carried only 75,000, though its servers used under one core. We did not find out why, so it is no limit here, and the target of three quarters of its rate says nothing.
A build with the loop's helpers off (`3be813d` and a trial switch) carried 100,000 with a p99 of 201 / 245 / 254, and failed 14,318 calls at 125,000. The fleet's first calm run, at `0160ef0`, had 154 / 135 / 205 and 180 µs.

### `big-move.json --scale 0.25`

Each run covers only the replacement of region a. The targets are 2 times calm for the worst 5 s, and 1.15 for the whole run. Every notice was kept.

| build | worst 5 s over calm | whole run over calm | failed | |
| --- | --- | --- | --- | --- |
| `0160ef0` | 3.06 / 3.44 / 1.44 | 2.05 / 1.88 / 1.03 | 0 | void: by our mistake the servers expected 30 s of notice, and gave their seats to stand-ins after 20 |
| `0160ef0` | 1.62 / 1.43 / **6.13** | 1.13 / 1.06 / **2.73** | **55** | nothing moved in region c. Two of its machines had 35 and 40% steal over the run |
| `c1c39d3` | **2.49** / 1.23 / 1.12 | **1.47** / 0.92 / 0.92 | 0 | the peak came when a machine in region a had over 50% steal, and took 65 ms longer to open an idle connection |

### Five copies

`driftline-five.json --scale 0.25`, with one hot object.

| build | events | p99 | failed | notices kept | until another server can be lost |
| --- | --- | --- | --- | --- | --- |
| `82b3568` | 100 s, with deaths three times as often. Three of region c's five servers died within 4 s | 212 / 238 / ∞ | **28,380**, all in c | **6 of 7** | 1.8 to 2.4 s |
| `c1c39d3` | 120 s of the file's own, with four deaths, three of them within 13 s | **664 / 375 / 569** | 0 | **5 of 8** | 1.6, 1.8, **10.9 and 6.5 s** |
| `0485dac` | 70 s of replacements in region c, and no death | 160 / 143 / 197 | 0 | 5 of 5, in 16 to 21 s | |

[The journal](../late-drains.md#after-the-event-loop) has what limits these drains.

## The first series

### Calm

These are all the calm runs, in the order in which they were made. Each measured 20 to 30 s, and none failed a call. One more run of `417efe0` gave no report.

| build | p50 | p99 | µs of CPU an operation |
| --- | --- | --- | --- |
| the skeleton, while the network stalled | 56 / 52 / 97 | 571 / 234 / 2,368 | 89 |
| `e33b879` | 67 / 61 / 101 | 193 / 146 / 177 | 196 |
| `783adf5` | 96 / 82 / 111 | 244 / 200 / 204 | 208 |
| | 87 / 98 / 121 | 226 / 305 / 234 | 189 |
| | 89 / 81 / 121 | 272 / 258 / 234 | 187 |
| trials between `783adf5` and `5b8e4a2` | 67 / 66 / 102 | 161 / 129 / 172 | 194 |
| | 79 / 74 / 131 | 218 / 154 / 295 | 183 |
| **`417efe0`** | 62 / 60 / 97 | 133 / 137 / 162 | 236 |
| more such trials | 57 / 60 / 100 | 133 / 149 / 188 | 184 |
| | 65 / 64 / 100 | 150 / 194 / 212 | 194 |
| `5b8e4a2` | 65 / 60 / 101 | 141 / 113 / 178 | 182 |
| **`417efe0`** | 81 / 94 / 125 | 367 / 412 / 332 | 256 |
| `5b8e4a2` | 69 / 64 / 104 | 183 / 173 / 196 | 185 |
| the skeleton | 74 / 78 / 98 | 146 / 174 / 158 | 92 |
| `5b8e4a2` | 78 / 73 / 104 | 240 / 173 / 192 | 183 |
| `d4f4a39`, in turns with the next row | 85 / 84 / 110; 67 / 61 / 99; 65 / 59 / 105 | 219 / 224 / 217; 156 / 161 / 206; 196 / 115 / 230 | 188, 180, 178 |
| `579786c`, whose loop starts its helpers sooner | 66 / 61 / 107; 67 / 58 / 98; 75 / 67 / 99 | 163 / 125 / 217; 258 / 125 / 187; 245 / 165 / 252 | 198, 195, 188 |
| `961f19e` | 74 / 73 / 99 | 198 / 168 / 166 | 187 |
| | 62 / 75 / 102 | 167 / 247 / 193 | 179 |

CPU fell to **three quarters** of `417efe0`'s, and is still twice the skeleton's. A server's memory fell from 1.5 GB to about 0.4.
**We have not shown that calm latency is better than `417efe0`'s,** whose quieter run is as good as any. With one usable run of the skeleton, the targets against it are not shown either.
The loop's thread was 70 to 100% busy, so a server has less slack than its CPU suggests.

### While servers are replaced

Each run lasted a minute, with four replacements and a death. The first row's run lasted 45 s.

| build | p99 | p99 of all, and of the calm run that followed | failed | notices kept | copies restored after the death |
| --- | --- | --- | --- | --- | --- |
| `e33b879`, while the network stalled | 283 / 209 / 1,647 | 1,122 | **191** | 3 of 3 | 17 s |
| `5b8e4a2` | 179 / 401 / 272 | 252, 204 | 0 | 4 of 4 | 20 s |
| **`417efe0`** | 346 / 332 / 832 | 483 | 0 | **3 of 4** | 31 s |
| `961f19e` | 163 / 203 / 197 | 189, 176 | 0 | 4 of 4 | 24 s |
| | 171 / 128 / 199 | 174, 203 | 0 | 4 of 4 | 18 s |

At `961f19e` the replacements were within the noise of the calm runs, and another server could be lost 1.5 to 1.6 s after the death. That is two runs, and the target asks for three.
In both, the largest server's memory rose by 250 to 280 MB and had not come back at the end. The run of `5b8e4a2` had one window of 2.6 s, which [`454ab53` is meant to fix](../background.md#wrong-guesses).

### Other events

One run each, at `e325510`.

| event | target | seen |
| --- | --- | --- |
| 10,000 more clients connect at once | all served in 5 s; the others under twice calm | **Missed.** All were served in 8.6 s. The others' p99 was 4.5 s, and **9,168 of their calls failed.** The generators ran 1.1 s late at p99, and an idle echo between the machines stalled 56 times, so we can't say how much was the servers' |
| region c is cut off for 20 s | the others fail nothing; c is served 5 s after | a and b failed nothing, and c was served after 2.0 s |
| one server has half its CPU | no failure; the others under 1.5 times calm | none failed; the others' p99 was 206 |
| one server has a slow disk | the same | none failed; the others' p99 was 262, where calm runs had 150 to 260 |

**Not run:** five copies, `big-move.json --scale 0.25`, and overload during replacements.
