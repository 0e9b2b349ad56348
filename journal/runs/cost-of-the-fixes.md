# What the fixes cost in speed

`dfe4f64f`, the last change to the product, against `0160ef0`, in turn, three times each, on one virtual machine of 32 cores that ran nothing else. Nothing was tuned. Every history that was checked was atomic, and no write was lost.

## A handover under 2,000 writes a second

The load is `theseus bench handover --duration 30s`, with and without `--calm`: nine servers, 8,000 operations a second, and 2,000 writes a second to one object.
Without `--calm`, seven servers are replaced. No call failed in any run, and every object was checked.

| | `0160ef0` | `dfe4f64f` |
| --- | --- | --- |
| calm, p50 in ms | 46.3, 46.1, 45.8 | 45.8, 46.1, 45.8 |
| calm, p99 | 160.8, 159.7, 159.7 | 158.7, 159.7, 158.7 |
| calm, µs of CPU an operation | 406, 362, 350 | 359, 378, 361 |
| replacing, p50 | 47.4, 47.1, 47.1 | 47.4, 47.6, **50.2** |
| replacing, p99 | 163.8, 163.8, 161.8 | 162.8, 163.8, **173.1** |
| replacing, µs of CPU an operation | 534, 521, 497 | **547, 541, 563** |
| replacing, slowest drain in s | 4.6, 4.6, 4.6 | 4.7, 4.4, 5.0 |
| replacing, longest stall in ms | 222, 210, 198 | 211, 247, 217 |

An operation takes about 5% more CPU while servers are replaced; the cause wasn't traced. The same comparison at `87c5a804` showed a tenth more, on calm traffic too.

## The big move, at a tenth of its size

`theseus bench big-move --scale 0.1 --duration 340s --set warmup_s=10 --sample 5`: six servers, 220,004 objects, 51,567 operations a second, and 10.3 GB copied. The hot objects and a fifth of the rest were checked, and all were read back.

| | `0160ef0` | `dfe4f64f` |
| --- | --- | --- |
| p99 in ms | 154.6, 152.6, 153.6 | 164.9, **3,981**, 162.8 |
| the worst 5 s of any region, over its calm p99 | 1.91, 1.06, 1.25 | 2.08, **see below**, 1.94 |
| failed calls | 0, 0, 0 | 0, **2,210**, 0 |
| slowest drain in s | 26.6, 27.9, 28.2 | 25.8, 28.7, 27.7 |
| µs of CPU an operation | 128, 133, 127 | 126, 130, 125 |
| seconds for which the host kept the cores waiting, with the two loads above | 10, 18, 89 | 16, **879**, 64 |

**Two runs of three met the limit of three times calm.** The second was overloaded before any server moved, with a p99 of 3.4 s, so its ratio of 1.9 means nothing. The host probably caused that, but it isn't proven.
In the two good runs, p99 is about 6% higher than at `0160ef0`, and the worst 5 s are worse.
Three runs at `87c5a804`, side by side on eight cores each and one disk, had a p99 of 3 to 4 s and 823 to 1,293 failed calls, and lost no write.

These loads have no updates, listings, watches or reboots, where most of the fixes' costs lie. Each bug's [journal entry](../bugs/README.md) has its own.

## The third hard case

`TestSleepersCatchUpInOneJump -full` ran once at `dfe4f64f`, not three times. After 51 reconfigurations the server answered in 174 ms, each of 3,000 clients made at most one attempt on a retired server, and no call failed.
It passed twice at `87c5a804`. At `d2f428ce` it failed its one run, on eight cores of which the host took 38%: some waking clients failed their first read.

## The fixes after `a7246072`

```sh
taskset -c 0-7 theseus bench driftline --scale 0.15 --set hot.0.objects=1 --server-cores 2 --server-cpus 8-31 --dir srv \
  --set warmup_s=10 --duration 55s --set events.0.at_s=10 --set events.1.at_s=47
```

Nine servers carry 47,000 calls a second, while three are replaced and one dies. The builds took turns on a quiet machine of 32 cores, each under its own generator. No history had a violation.

| build | p99, ms | worst 5 s, ms | failed calls | µs a call | most memory, MB | copies restored, s |
| --- | --- | --- | --- | --- | --- | --- |
| `a7246072` | 4,424, 126, 139 | calls failed, 177, 313 | 5,247, 0, 0 | 202, 175, 178 | 312, 244, 282 | 11.6, 12.1, 11.9 |
| `803130b4` | 117, 148, 170 | 150, 257, 287 | 0, 0, 0 | 181, 183, 185 | 256, 310, 306 | 10.8, 11.1, 11.0 |

The first run stalled during its first drain, and we don't know why. Against the other two, the fixes cost about 4% more CPU. The median p99 is 6% higher, which is within the runs' spread.

The same comparison, with the later fixes:

| build | p99, ms | worst 5 s, ms | failed calls | µs a call | most memory, MB | copies restored, s |
| --- | --- | --- | --- | --- | --- | --- |
| `a7246072` | 139, 105, 101 | 247, 138, 170 | 0, 0, 0 | 199, 179, 178 | 313, 254, 257 | 10.9, 11.6, 11.1 |
| `4172aa63` | 112, 104, 113 | 154, 143, 152 | 0, 0, 0 | 183, 178, 178 | 257, 261, 262 | 10.3, 10.1, 10.6 |

The host kept the first run's cores waiting for 25 s. The median p99 is again 6% higher, and CPU is the same. This load has no homes, transactions or restores, where most of those fixes' costs lie.

And with parity and echoes in the log:

| build | p99, ms | worst 5 s, ms | failed calls | µs a call |
| --- | --- | --- | --- | --- |
| `a7246072` | 2,441, 139, 346 | 3,211, 469, 971 | 3, 0, 0 | 189, 172, 175 |
| `cf35ea93` | 270, 151, 161 | 557, 268, 234 | 0, 0, 0 | 171, 181, 176 |

CPU is the same. Both builds' tails were worse than before, and too uneven to compare: the first run's generator was 1.9 s late.
In all three of the later build's runs, and one of the earlier's, p99 had not come back down when the run ended, 8 s after the death. That was not traced.

And at `93ac5fd0`:

| build | p99, ms | worst 5 s, ms | failed calls | µs a call | most memory, MB | copies restored, s |
| --- | --- | --- | --- | --- | --- | --- |
| `a7246072` | 6,652, 133, 217 | calls failed, 199, 428 | 24,062, 0, 0 | 203, 177, 210 | 265, 268, 250 | 11.3, 11.3, 12.0 |
| `93ac5fd0` | 179, 181, 163 | 248, 428, 258 | 0, 0, 0 | 186, 176, 181 | 277, 387, 289 | 10.8, 11.3, 10.6 |

No history had a violation, and no write was lost. In the first run the generator was 3.5 s late at p99, and the host kept the cores waiting for 72 s. In the others the generator was 1 to 11 ms late.
The later build takes no more CPU. Its p99 lies between those of the earlier build's two good runs.
**Before the first event, its p99 was higher in every run and region.** In region a it was 169, 88 and 78 ms, against 56, 57 and 62. That was not traced.
Its slowest drains took 14.9, 14.7 and 13.2 s, against 13.8, 11.6 and 12.8. In two of its runs, p99 had not come back down when the run ended.
[The three hard cases](../../results/hard-cases.md) ran on the same build.
