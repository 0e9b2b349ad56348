# Homes and rooms, in earlier builds

Later runs of [homes](../../results/homes.md) and [rooms](../../results/live-rooms.md) replace these, and give the conditions.

## A replacement

```sh
theseus bench driftline-homes --scale 0.15 --secure --server-cores 2 --sample 10 --dir /dev/shm/b --duration 24s \
  --set hot.0.objects=1 --set warmup_s=6 --set 'events=[{"do":"replace","at_s":6,"notice_s":30,"target":"region:a"}]'
```

Commit `3541c66e`, with TLS, warmed memory, and **data in memory.** Nine servers carry 47,000 calls a second. No call failed, and each drain took 16 s.

| run | stolen, s | home reads, p50 / p99 | home writes | the worst region's p99: reads, writes | its worst 5 s | visitors' p99: reads, writes |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 57 | 4.6 / 11.0 | 5.5 / 12.9 | 11.3, 13.3 | 15.0, 17.8 | 132, 163 |
| 2 | 27 | 4.4 / 11.5 | 5.2 / 14.0 | 11.8, 14.2 | 15.7, 18.7 | 132, 163 |
| 3 | 12 | 4.3 / 9.2 | 5.0 / 10.9 | 9.7, 11.5 | 11.7, 14.8 | 130, 164 |

**Three runs of `7c20c974` were far worse,** on a machine whose host took 24 to 42% of the CPU. No other build ran beside it, so they can't show whether the build is slower.

| run | stolen, s | home reads, p50 / p99 | home writes | failed calls | history |
| --- | --- | --- | --- | --- | --- |
| 1 | 1,055 | 83 / 565 | 106 / 635 | 0 | atomic |
| 2 | 1,472 | 4,391 / 10,617 | 4,588 / 10,879 | **at least 545** | verdict not seen: stopped after 110 s |
| 3 | 636 | 14 / 51 | 17 / 62 | 0 | atomic |

**On a quieter machine, `b5f10458` beat `423a2fdf` in three pairs of runs, but missed the limit of 15.** No call failed, and every history was atomic. `3541c66e` did not run there, but [was quicker in later pairs](../near-peers.md#a-loss-since-3541c66e).

| in turn | stolen, s | home reads, p99 | home writes, p99 |
| --- | --- | --- | --- |
| `b5f10458` | 143, 23, 54 | 16, 13, 18 | 22, 18, 25 |
| `423a2fdf`, under the new generator | 154, 42, 2 | 30, 26, 22 | 64, 77, 52 |

## Calm

```sh
theseus bench driftline-homes --scale 0.15 --set hot.0.objects=1 --calm --set warmup_s=10 --duration 8s --sample 10 --dir srv
```

Commit `16992397`. Nine servers carry 47,000 calls a second. The workload's jitter makes a round trip within a region 1 to 3 ms. One object in ten was checked. No call failed, and 12.5% were relayed. Some CPU was stolen in runs 2 and 3.

| run | home reads, p50 / p99 | home writes | all calls | visitors' reads, p99 | visitors' writes, p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.7 / 11.1 | 6.9 / 16.2 | 4.1 / 125 | 131 | 167 |
| 2 | 4.3 / 14.3 | 8.8 / 83.5 | 5.0 / 127 | 134 | 212 |
| 3 | 4.1 / 13.6 | 14.5 / 68.1 | 4.7 / 127 | 134 | 188 |

## A hundred small rooms

```sh
theseus bench lobbies --set warmup_s=8 --duration 18s --sample 1 --dir srv   # and again with --set 'rooms=[]'
```

Commit `fcd8891f`. Rooms of sixteen write 32,000 poses a second, beside 10,000 ordinary calls. One server is replaced. Ranges are over the three homes.
A server used 1.6 cores, against 0.4 without rooms. The generator of ordinary calls was 16 to 26 ms late at p99, so part of the delay is its own.

| run | stolen, at most, s | headsets: p50 | p99 | visitors' p99 | longest freeze | other traffic's p99 | without rooms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 9 | 29 to 36 | 88 to 121 | 158 to 165 | 370 | 149 | 91 |
| 2 | 7 | 29 to 36 | 81 to 121 | 148 to 181 | 420 | 140 | 91 |
| 3 | 41 | 37 to 43 | 119 to 136 | 174 to 201 | 423 | 161 | 92 |

## Hot writes

```sh
theseus bench driftline --scale 0.15 --calm --set hot.0.objects=1 --set hot.0.reads_per_s=300 --set warmup_s=5 --duration 12s --sample 1 --dir srv
```

Commit `16992397` took turns with `fe4c0029`, in which a put waits for its client's last. Three figures together are from regions a / b / c.

| build | run | hot writes' p99 | all calls' p99 | CPU for a call, µs | mean memory, MB |
| --- | --- | --- | --- | --- | --- |
| `16992397` | 1 | 73 / 69 / 116 | 61 / 60 / 101 | 177 | 228 |
| | 2 | 72 / 74 / 116 | 59 / 60 / 101 | 181 | 237 |
| | 3 | 75 / 73 / 116 | 65 / 67 / 106 | 185 | 229 |
| `fe4c0029` | 1 | 108 / 109 / 186 | 90 / 88 / 153 | 202 | 201 |
| | 2 | 167 / 151 / 230 | 96 / 94 / 165 | 169 | 205 |
| | 3 | 99 / 100 / 181 | 75 / 75 / 144 | 178 | 204 |
