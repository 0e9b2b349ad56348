# The baseline

The baseline is commit `4202402`: the whole service with the plain two phases. Later versions are
measured against it in [performance](one-machine.md).

Whole workloads on a 32-core virtual machine, with `theseus bench NAME --server-cores 2`. Three runs went side by side,
each on 10 or 12 cores. During those marked \*, the host withheld about a sixth of the machine's time, so their
tails say little. Latencies are in ms, from regions a / b / c.

| workload | build | p50, p99 of all | write p50 | write p99 | read p99 | CPU µs/op | failed | notices kept |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `handover.json` | baseline \* | 77, 368 | 97 / 97 / 177 | 458 / 491 / 486 | 321 / 314 / 331 | 686 | 0 | 30 of 30 |
| | baseline | 55, 165 | 87 / 87 / 167 | 108 / 107 / 191 | 54 / 54 / 94 | 851 | 0 | 30 of 30 |
| | baseline | 59, 165 | 89 / 89 / 169 | 114 / 113 / 194 | 61 / 61 / 100 | 785 | 0 | 30 of 30 |
| | `ffe8922` | 46, 100 | 48 / 48 / 88 | 68 / 68 / 109 | 51 / 51 / 91 | 681 | 0 | 30 of 30 |
| `sleeper.json` | baseline \* | 67, 269 | 91 / 91 / 171 | 288 / 284 / 437 | 157 / 155 / 246 | 750 | 382 writes | 63 of 63 |
| | `ffe8922` \* | 52, 267 | 52 / 52 / 92 | 278 / 273 / 343 | 186 / 175 / 245 | 577 | 383 writes | 63 of 63 |

**All six ended with no violation and no lost write**, with every operation checked (1.06 and 1.68 million) and every object
read back. The hot shard was reconfigured 30 and 64 times. Three 24 s runs of `handover.json` had a p99 of 164.4, 164.4 and 163.3 ms.

Two results were bad, though neither run of the baseline gave a wrong answer:

- **The baseline doesn't survive `driftline.json --scale 0.1` on two-core servers.** It kept 8 and 11 of 40 notices, and lost
  majorities from 65 and 80 s ([figures](sixty-servers.md)). The fix came later: see [bugs](../bugs/earlier.md).
- On a machine starved by other work (load average up to 300), `sleeper.json` missed notices and lost majorities, on the
  baseline and on a later build. The later one starved worse, and was stopped before its check. A server that gets no
  CPU can't hand over in 15 s.
