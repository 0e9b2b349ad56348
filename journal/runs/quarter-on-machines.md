# A quarter of Driftline on separate machines

**The questions, which one machine can't answer.** [Sixty machines](../where-the-time-goes.md) were too crowded to rank two builds, and no skeleton ran beside them.
With a disk for each server, and cores to spare for the machines' own network:

1. How far is calm p99 from the skeleton's?
2. Does today's build keep its notices as well as `423a2fdf`, and what do clients feel of a replacement and a death in each?

Fifteen servers, a spare in each region and twelve load machines are the fewest that carry `quarter.json` with that slack.

**The answer.** Our median is 6 to 15 ms above the skeleton's, at 2.1 times its CPU. Neither p99 belongs to the program: hosts starve some machine in every run, and the skeleton's p99 is then as high as ours.
Both builds kept every notice and failed no call. These runs can't rank them.

## Method

Thirty virtual machines of eight cores, whose network runs in user space with a least round trip of 2 ms. The servers had TLS and `--server-cores 2`, and emulated the round trips. Each machine was warmed, and logged `/proc/stat`.
*Old* is `423a2fdf`'s servers and client under the new generator, and *new* is `d2bf2791`. Each began with empty disks and a preload, and ran 40 s calm and then 90 s with six replacements and a death, after 10 s of warm-up each.
The skeleton had the same rate, objects and share of relayed calls. The histories were atomic, among the hot object and one in twenty of the rest.

## Every run, in order

Three figures together are from a / b / c, in ms. The floors are 40 / 40 / 80. *Stolen* is the share of the run that its host took from the worst machine; from the median one it took 5 to 7%.

| build, run | p50 | p99 | worst 5 s | µs a call | stolen | slowest drain, s |
| --- | --- | --- | --- | --- | --- | --- |
| new, calm | 59 / 64 / 105 | 229 / 143 / 226 | 363 / 211 / 272 | 205 | 43% | |
| new, events | 61 / 63 / 104 | 114 / 105 / 156 | 187 / 135 / 332 | 226 | 22% | 27.1 |
| skeleton | 53 / 52 / 91 | 130 / 158 / 168 | 214 / 265 / 296 | 100 | not counted | |
| old, calm | 64 / 65 / 100 | 141 / 145 / 141 | 184 / 252 / 152 | 214 | 20% | |
| old, events | 68 / 70 / 103 | 129 / 136 / 234 | 213 / 216 / 434 | 230 | 32% | 17.1 |
| new, calm | 60 / 69 / 102 | 105 / 150 / 157 | 143 / 194 / 176 | 206 | 32% | |
| new, events | 62 / 65 / 106 | 149 / 199 / 293 | 178 / 293 / 778 | 220 | 37% | 16.8 |
| skeleton | 51 / 53 / 95 | 80 / 122 / 179 | 101 / 163 / 256 | 99 | not counted | |
| old, calm | 58 / 64 / 101 | 89 / 112 / 139 | 97 / 138 / 150 | 209 | 26% | |
| old, events | 60 / 64 / 107 | 126 / 107 / 297 | 219 / 137 / 504 | 224 | 28% | 17.0 |

- The slowest call of the dead server's clients took 787 and 1,154 ms in the new build, and 942 and 849 in the old.
- One at a time, data moved once: 11 to 13 GB were copied for seven servers of 1.55 GB.
- The drain of 27 s overlapped the death. The call of 2.9 s in the second new run was not traced.
- A server was evicted once, in the run in which a machine lost 43% of its time.

**What follows.** A call passes three servers and waits for the slowest. On such machines, p99 falls only if a call can go round a server that is starved for a few hundred ms, which neither program does soon enough.

## Again, with standby connections

**The question.** On such machines, do [standby connections](../standing-by.md) and [the second loop](../two-loops.md) shorten the tail, or do starved hosts make the quick verdicts misfire?
One machine has no host that starves one server at a time. The method and the size are the same.

**The answer.** A dead server's clients wait less. **But the new build was worse in both long runs, and missed a notice.** Short runs didn't repeat that, and the cause is not known.

*New* is now `3541c66e`. These were other machines, and their hosts took more. Every run had events, failed no call and was atomic. The runs of 30 and 40 s had 6 s of warm-up, and the former end 3 s after the death.
They were meant to find the change at fault. *Less health* leaves out `32db1cd7` and `3879fb8e`. *One loop* also has the smaller heap.

| servers; client | s | p50 | p99 | worst 5 s | the dead server's clients' slowest call | µs a call | stolen from the worst server; load machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new | 90 | 71 / 69 / 103 | **660** / 239 / 234 | **2,023** / 463 / 373 | 549 | 250 | 32%; 40% |
| old | 90 | 82 / 81 / 104 | 236 / 236 / 192 | 401 / 324 / 315 | 860 | 235 | 17%; 52% |
| new | 90 | 100 / 79 / 106 | **541** / 305 / 278 | 909 / 418 / 676 | 789 | 267 | 34%; 28% |
| old | 90 | 73 / 73 / 113 | 189 / 175 / 287 | 354 / 309 / 453 | 3,137 | 240 | 40%; 21% |
| new; `d2bf2791` | 40 | 86 / 75 / 108 | 504 / 379 / 379 | 934 / 520 / 490 | 1,229 | 258 | 31%; 13% |
| `d2bf2791`; new | 40 | 79 / 77 / 104 | 249 / 360 / 213 | 315 / 876 / 309 | 795 | 236 | 28%; 27% |
| one loop; new | 30 | 73 / 69 / 111 | 194 / 134 / 410 | 250 / 204 / 578 | 503 | 224 | 35%; 31% |
| less health; new | 30 | 64 / 61 / 97 | 123 / 115 / 272 | 141 / 137 / 354 | 424 | 242 | 23%; 30% |
| new | 30 | 63 / 60 / 97 | 135 / 121 / 356 | 197 / 198 / 541 | 580 | 240 | 31%; 35% |
| less health; new | 30 | 70 / 62 / 98 | 195 / 227 / 281 | 254 / 385 / 377 | 565 | 235 | 33%; 33% |
| old | 30 | 76 / 74 / 107 | 268 / 424 / 196 | 401 / 746 / 342 | 843 | 219 | 20%; 29% |
| new | 30 | 61 / 59 / 99 | 148 / 112 / 148 | 188 / 134 / 217 | 482 | 232 | 18%; 26% |
| less health; new | 30 | 61 / 60 / 111 | 133 / 174 / 311 | 160 / 220 / 385 | 602 | 240 | 35%; 48% |

**The three worst runs are the three with an eviction,** and all had the new servers. In both long ones a machine of region a lost a third of its time, and its server was evicted. The old build's worst machines in that region lost 17% and 13%.
So the eviction may be a cause, or only a sign of a worse machine. Other servers of the region, which lost about 5%, then called themselves sick for a *slow or lossy link*. One of those took 29.3 s to drain, and was killed at 30.

[One machine then showed](../starved-servers.md) that the eviction is mostly a sign. The worst seconds are those in which a starved server is still in service, in either build.
