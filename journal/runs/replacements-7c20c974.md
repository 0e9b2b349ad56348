# Replacements on one machine, at `7c20c974`

[Later runs](../../results/replacements.md) replace these.

`7c20c974` ran in turn with `423a2fdf` on 32-core virtual machines (AMD EPYC) whose memory had been warmed, with TLS. The large move is of `3541c66e`. Each build had its own client, and `423a2fdf` had the generator of `62d9bc15`.
Three figures together are from a / b / c, in ms. *Calm* is a region's p99 before the run's first event, and not a separate run. *Stolen* is the host's share of the CPU in the worst second of the worst windows.
All runs are shortened, and none is left out. No call failed, every notice was kept, no running server was voted out, and every checked history was atomic. [Earlier runs](replacements-3541c66e.md) are in the journal.

| target | result |
| --- | --- |
| calm: p99 within 10 of the floor | **Missed.** Before its events, Driftline was 11 to 15 over |
| calm: hot writes' p99 within 20 | **Missed:** 33 to 85 over, as [a put waits for its client's earlier read](../order-of-calls.md#a-put-behind-its-own-clients-read) |
| a replacement on cheap disks: every 5 s within 1.25 times calm | Met in two runs, at 1.02. **Missed** in one, at 1.26 |
| the same for Driftline on a real disk | Not run |
| the large move: within 1.5 times calm | Met: 1.14 to 1.22. On this quiet machine `423a2fdf` met it too |
| a death: no call over 500 for the dead server's clients, or 400 for the others | **Missed** in four deaths of nine in `unplugged.json`, and in all three of Driftline. All but one were in region b |
| clients on Wi-Fi reconnect no more often | Met: 25 connections a second against 25 to 53, in runs with a replacement |
| p99 at home within 15 through a replacement | [Met with data in memory](homes-and-rooms.md#a-replacement), over a whole run of `3541c66e`. **Missed** on a machine short of CPU, and on a shared disk in earlier runs |

## Cheap disks and Wi-Fi

Nine servers have emulated disks of 125 MB/s, over memory, and carry 33,000 calls a second. A server of region c is replaced. The floor is 65 / 65 / 105, with the clients' own links.

```sh
theseus bench cheap --secure --server-cores 2 --sample 5 --seed 11 --dir /dev/shm/b --duration 32s --set warmup_s=6 --set events.0.at_s=8
```

| build | p99 | worst 5 s | the worst region's over calm | slowest call around the drain | drain, s | µs a call | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `423a2fdf` | 96 / 95 / 182 | 100 / 98 / 232 | 1.52 | 768 | 13.0 | 274 | 0% |
| `7c20c974` | 88 / 88 / 133 | 110 / 100 / 138 | **1.26** | 257 | 17.7 | 220 | 0% |
| `423a2fdf` | 95 / 95 / 184 | 100 / 98 / 258 | 1.68 | 354 | 12.9 | 274 | 0% |
| `7c20c974` | 87 / 87 / 130 | 88 / 88 / 131 | 1.02 | 258 | 17.7 | 210 | 0% |
| `423a2fdf` | 96 / 96 / 199 | 98 / 98 / 276 | 1.80 | 752 | 13.1 | 267 | 0% |
| `7c20c974` | 87 / 87 / 130 | 88 / 88 / 131 | 1.02 | 244 | 17.3 | 208 | 0% |

A call takes a fifth less CPU, and the drain 5 s longer. In the first run the worst 5 s of regions a and b were worse than `423a2fdf`'s, and we have not traced why.

## A tenth of the large move

Six servers share one real disk, and carry 52,000 calls a second. Both servers of region a are replaced, which copies 3.4 GB in 27 to 28 s. The floor is 40 / 40 / 80.

```sh
theseus bench big-move --scale 0.1 --secure --sample 5 --seed 5 --duration 36s --set warmup_s=6 --set events.0.at_s=8
```

| build | calm | p99 | worst 5 s | the worst region's over calm | µs a call | most memory, MB | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `423a2fdf` | 71 / 71 / 150 | 78 / 80 / 156 | 83 / 85 / 160 | 1.19 | 233 | 336 | 2% |
| `3541c66e` | 56 / 57 / 121 | 61 / 61 / 123 | 68 / 65 / 129 | 1.22 | 193 | 520 | 8% |
| `423a2fdf` | 70 / 71 / 149 | 76 / 77 / 153 | 79 / 82 / 158 | 1.17 | 233 | 346 | 1% |
| `3541c66e` | 58 / 58 / 121 | 61 / 62 / 124 | 65 / 66 / 127 | 1.14 | 189 | 536 | 2% |
| `423a2fdf` | 72 / 71 / 150 | 79 / 80 / 154 | 87 / 89 / 161 | 1.25 | 234 | 333 | 4% |
| `3541c66e` | 56 / 55 / 121 | 58 / 59 / 122 | 61 / 64 / 127 | 1.17 | 176 | 497 | 0% |

p99 is 15 to 32 ms lower, for a fifth less CPU and about 180 MB more memory. The ratio to calm is no better.
**The disk was quick throughout,** with syncs of at most 7 ms in those windows. On machines whose hosts took 15 to 32% of the CPU, recent builds reached [5.8 times calm](replacements-8b239935.md#a-tenth-of-the-large-move), and [a worst 5 s of 1,237 ms](../moving-once.md#the-large-move-at-a-tenth-of-its-size).

## A replacement and a death

Nine servers keep their data in memory, and carry 47,000 calls a second. A server of region a is replaced at 7 s, and one of region b that holds the hot object is killed at 25 s. The floor is 40 / 40 / 80.

```sh
theseus bench driftline --scale 0.15 --secure --server-cores 2 --sample 5 --seed 7 --duration 36s --dir /dev/shm/b \
  --set hot.0.objects=1 --set warmup_s=6 --set events.0.at_s=7 --set events.0.every_s=60 --set events.1.at_s=25
```

| build | calm | p99 | worst 5 s | slowest call: the dead server's clients; others | drain, s | copies restored, s | µs a call |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `423a2fdf` | 58 / 57 / 99 | 130 / 176 / 139 | 162 / 516 / 248 | 1,068; 902 | 11.1 | 9.9 | 238 |
| `7c20c974` | 52 / 52 / 93 | 127 / 170 / 132 | 138 / 244 / 208 | 597; 485 | 16.2 | 8.9 | 214 |
| `423a2fdf` | 59 / 58 / 97 | 132 / 178 / 137 | 182 / 557 / 247 | 1,100; 931 | 10.1 | 9.8 | 238 |
| `7c20c974` | 54 / 53 / 95 | 126 / 169 / 129 | 135 / 204 / 183 | 470; 480 | 15.9 | 9.4 | 209 |
| `423a2fdf` | 61 / 58 / 97 | 131 / 178 / 137 | 165 / 553 / 242 | 1,044; 942 | 10.3 | 9.6 | 236 |
| `7c20c974` | 51 / 51 / 92 | 127 / 169 / 130 | 137 / 217 / 196 | 508; 455 | 14.9 | 9.1 | 201 |

The death's slowest call and region b's worst 5 s are about halved. The whole run's p99 falls by only 3 to 9 ms: without b's copy, a call takes 120 from a or c and 160 from b. The fullest server took 416 to 473 MB, against 338.
Every run warned that p99 had not come back by its end, which is a second or two after the copies were restored. In the worst windows, 11% was stolen in `7c20c974`'s first run, and none in the others.

## Three deaths

Twelve servers keep their data in memory, and carry 42,000 calls a second. Each cell is the slowest call in three runs. At most 2% was stolen.

```sh
theseus bench unplugged --secure --server-cores 2 --sample 10 --duration 30s --dir /dev/shm/b \
  --set objects=40000 --set warmup_s=8 --set events.0.at_s=3 --set events.1.at_s=14 --set events.2.at_s=25
```

| death | whose clients | `423a2fdf` | `7c20c974` |
| --- | --- | --- | --- |
| silent, in b | its own | 886, 912, 912 | **694**, 465, 484 |
| | others | 521, 602, 1,072 | **605**, **503**, **1,378** |
| the hot object's server in c is killed | its own | 756, 710, 733 | 417, 400, 380 |
| | others | 838, 927, 909 | 384, **519**, 377 |
| silent, of its server in a | its own | 924, 926, 913 | 404, 407, 412 |
| | others | 773, 801, 910 | 367, 337, 363 |

**At the death in b, the others' slowest call is no better than `423a2fdf`'s,** and worse than in [earlier runs](../standing-by.md#figures). [It has since been traced](../links-ahead.md): in six later runs it was 390 to 401, and once 543.
Each run of `7c20c974` warned that the servers' mean memory had risen, from under 180 to 250 MB.
