# Replacements on one machine, at `8b239935` and `85a9d467`

[Later runs](../../results/replacements.md) replace these.

Each series ran in turn with `423a2fdf` on a 32-core virtual machine, with TLS, under the same generator and each build's own client. Three figures together are from a / b / c, in ms.
No call failed, every notice was kept, and every checked history was atomic.

## Cheap disks and Wi-Fi

Nine servers have emulated disks of 125 MB/s, over memory, and carry 33,000 calls a second. A server of region c is replaced. The floor is 65 / 65 / 105, with the clients' own links.

```sh
theseus bench cheap --secure --server-cores 2 --sample 5 --seed 11 --dir /dev/shm/b --duration 32s --set warmup_s=6 --set events.0.at_s=8
```

| build | p99 | worst 5 s | c's over calm | slowest call | drain, s | µs a call |
| --- | --- | --- | --- | --- | --- | --- |
| `423a2fdf` | 96 / 96 / 188 | 101 / 103 / 268 | 1.76 | 834 | 12.5 | 278 |
| `8b239935` | 88 / 89 / 134 | 89 / 90 / 141 | 1.09 | 265 | 17.5 | 238 |
| `423a2fdf` | 95 / 94 / 184 | 98 / 98 / 252 | 1.65 | 818 | 13.1 | 272 |
| `8b239935` | 88 / 88 / 131 | 88 / 88 / 133 | 1.03 | 249 | 16.9 | 223 |
| `423a2fdf` | 94 / 94 / 188 | 97 / 97 / 258 | 1.69 | 430 | 12.5 | 261 |
| `8b239935` | 88 / 88 / 131 | 88 / 88 / 133 | 1.03 | 247 | 17.4 | 228 |

## A tenth of the large move

Six servers share one real disk, and carry 52,000 calls a second. Both servers of region a are replaced, which copies 3.4 GB in about 26 s. The floor is 40 / 40 / 80.

```sh
theseus bench big-move --scale 0.1 --secure --sample 5 --seed 5 --duration 36s --set warmup_s=6 --set events.0.at_s=8
```

| build | p99 | worst 5 s | the worst region's over calm | in those seconds: slowest syncs, ms; stolen |
| --- | --- | --- | --- | --- |
| `423a2fdf` | 89 / 88 / 162 | 100 / 100 / 176 | 1.40 | 9; 0% |
| `8b239935` | 149 / 186 / 197 | 360 / 406 / 377 | **5.78** | 26; 15% |
| `423a2fdf` | 101 / 106 / 169 | 150 / 159 / 193 | 1.90 | 6; 3% |
| `8b239935` | 80 / 79 / 145 | 129 / 124 / 175 | 2.16 | 12; 0% |
| `423a2fdf` | 112 / 106 / 172 | 203 / 197 / 238 | 2.93 | 71; 0% |
| `8b239935` | 75 / 76 / 134 | 88 / 85 / 149 | 1.19 | 11; 0% |

**The limit of three times calm was missed once,** while the host took 15% of the CPU. Our target of 1.5 was met once. The runs are too uneven to show a gain.

## A replacement and a death

Nine servers share one real disk, and carry 47,000 calls a second. A server of region a is replaced at 7 s, and one of region b that holds the hot object is killed at 25 s. The floor is 40 / 40 / 80.

```sh
theseus bench driftline --scale 0.15 --secure --server-cores 2 --sample 5 --seed 7 --duration 36s \
  --set hot.0.objects=1 --set warmup_s=6 --set events.0.at_s=7 --set events.0.every_s=60 --set events.1.at_s=25
```

| build | p99 | worst 5 s | p99 of all | slowest second of syncs in those windows, ms | drain, s | copies restored, s | µs a call |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `423a2fdf` | 150 / 188 / 174 | 198 / 502 / 252 | 177 | 89 | 12.7 | 9.9 | 202 |
| `85a9d467` | **447 / 467 / 465** | 631 / 623 / 610 | **459** | 393 | 25.7 | 14.1 | 202 |
| `423a2fdf` | 224 / 287 / 253 | 623 / 627 / 643 | 252 | 453 | 16.4 | 10.1 | 211 |
| `85a9d467` | 133 / 175 / 153 | 160 / 494 / 244 | 156 | 3 | 12.1 | 12.9 | 196 |
| `423a2fdf` | 240 / 252 / 247 | 315 / 502 / 322 | 246 | 88 | 11.8 | 12.3 | 206 |
| `85a9d467` | 133 / 178 / 151 | 177 / 449 / 244 | 157 | 32 | 11.8 | 12.9 | 203 |

**The shared disk varied more than the builds did, so these runs prove no gain.** In the second, p99 was over 550 ms before the first event. With the disk quiet, the death sets the tail: region b's worst 5 s are about 450 to 500 ms in both builds.
Copies were restored later in each pair, by 0.6 to 4.2 s.
