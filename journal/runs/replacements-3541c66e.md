# Replacements on one machine, at `3541c66e`

[Later runs](../../results/replacements.md) replace these, and give the method. [Earlier ones](replacements-8b239935.md) were on busier hosts.
No call failed, every notice was kept, no running server was voted out, and every checked history was atomic. The three deaths of `unplugged.json` are [with standby connections](../standing-by.md#figures).

## Cheap disks and Wi-Fi

Nine servers have emulated disks of 125 MB/s, over memory, and carry 33,000 calls a second. A server of region c is replaced. The floor is 65 / 65 / 105, with the clients' own links.

```sh
theseus bench cheap --secure --server-cores 2 --sample 5 --seed 11 --dir /dev/shm/b --duration 32s --set warmup_s=6 --set events.0.at_s=8
```

| build | p99 | worst 5 s | the worst region's over calm | slowest call around the drain | drain, s | µs a call | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `423a2fdf` | 102 / 102 / 235 | 113 / 108 / 289 | 1.88 | 833 | 13.1 | 293 | 19% |
| `3541c66e` | 100 / 101 / 148 | 107 / 109 / 156 | 1.16 | 274 | 18.3 | 315 | 23% |
| `423a2fdf` | 103 / 104 / 187 | 109 / 115 / 249 | 1.57 | 1,003 | 13.3 | 303 | 10% |
| `3541c66e` | 90 / 90 / 134 | 90 / 91 / 137 | 1.03 | 253 | 17.9 | 318 | 5% |
| `423a2fdf` | 99 / 98 / 200 | 103 / 101 / 281 | 1.83 | 1,038 | 12.9 | 292 | 0% |
| `3541c66e` | 89 / 89 / 132 | 89 / 89 / 134 | 1.03 | 255 | 17.3 | 282 | 0% |

The drain takes 5 s longer, and a call takes no less CPU. `8b239935` had used about 15% less than `423a2fdf` here, and we have not traced where that went.

## A replacement and a death

Nine servers keep their data in memory, and carry 47,000 calls a second. A server of region a is replaced at 7 s, and one of region b that holds the hot object is killed at 25 s. The floor is 40 / 40 / 80.

```sh
theseus bench driftline --scale 0.15 --secure --server-cores 2 --sample 5 --seed 7 --duration 36s --dir /dev/shm/b \
  --set hot.0.objects=1 --set warmup_s=6 --set events.0.at_s=7 --set events.0.every_s=60 --set events.1.at_s=25
```

| build | calm | p99 | worst 5 s | slowest call: the dead server's clients; others | drain, s | copies restored, s | µs a call |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `423a2fdf` | 68 / 67 / 106 | 136 / 183 / 143 | 191 / 483 / 249 | 1,006; 942 | 12.1 | 10.4 | 250 |
| `3541c66e` | 54 / 53 / 96 | 128 / 170 / 130 | 146 / 222 / 205 | 487; 490 | 15.5 | 9.1 | 245 |
| `423a2fdf` | 64 / 64 / 101 | 132 / 179 / 139 | 162 / 533 / 245 | 1,093; 942 | 12.9 | 9.9 | 250 |
| `3541c66e` | 52 / 52 / 96 | 127 / 169 / 129 | 139 / 234 / 206 | 520; 510 | 15.9 | 9.1 | 236 |
| `423a2fdf` | 62 / 58 / 97 | 133 / 180 / 138 | 170 / 506 / 237 | 1,073; 934 | 11.2 | 9.9 | 240 |
| `3541c66e` | 57 / 58 / 100 | 127 / 169 / 130 | 136 / 218 / 201 | 550; 484 | 15.5 | 9.6 | 251 |

The death's slowest call and region b's worst 5 s are halved. The whole run's p99 falls by only 5 to 14 ms: without b's copy, a call takes 120 from a or c and 160 from b.
Every run warned that p99 had not come back by its end, which is about a second after the copies were restored. At most 3% was stolen in the worst windows.

## What changed by `7c20c974`

The two series ran on different machines. `423a2fdf` ran in both, and took 292 to 303 µs a call on cheap disks in the first and 267 to 274 in the second, so some of each gain is the machine's.

| | `3541c66e` | `7c20c974` |
| --- | --- | --- |
| µs a call over `423a2fdf`'s, by medians: cheap disks; Driftline | 1.08; 0.98 | 0.77; 0.88 |
| Driftline's calm p99 over the floor, ms | 12 to 20 | 11 to 15 |
| the slowest call at its death, ms | 490, 520, 550 | **597**, 480, 508 |
| cheap disks: the worst 5 s over calm | 1.16, 1.03, 1.03 | **1.26**, 1.02, 1.02 |
| `unplugged.json`: deaths of nine that miss a limit | 2, in an earlier build | **4** |

None of the three that are worse was traced. The host took up to 11% of the CPU near the 597, and at most 2% in the other runs' worst windows.
The 1.26 was in region a, though the drain was in c: writes' p99 there was 153 in the worst 5 s, against 90 in the other runs.
