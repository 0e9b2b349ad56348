# Three servers by rate: `eeded0d2` against `a7246072` and the skeleton

| target | result |
| --- | --- |
| p99 within 1.25 times the floor at 0.6 of the skeleton's highest such rate | **Missed.** It held at 5,000 calls a second in two runs of three, and at 7,500 in none. The skeleton's held at 10,000, and at 15,000 in one run |
| CPU for a call at 5,000 a second within 1.6 times the skeleton's | **Missed:** 2.1 times, from 2.2 |

Each cell has all three runs. Latencies are in ms, from the worse of regions a and b, whose floor is 40. No call failed. One object in ten was checked, with no violation.

| calls a second at each server | | p50 | p99 | µs a call |
| --- | --- | --- | --- | --- |
| 5,000 | `a7246072` | 43.5, 43.5, 43.5 | 50.7, 50.9, 50.4 | 177, 167, 155 |
| | `eeded0d2` | 43.3, 43.3, 43.3 | 52.2, 49.2, 48.4 | 169, 158, 151 |
| | skeleton | 42.9, 42.6, 42.6 | 46.0, 46.0, 45.7 | 78, 74, 73 |
| 7,500 | `a7246072` | 45.3, 44.3, 44.8 | 68, 67, 59 | 145, 139, 130 |
| | `eeded0d2` | 44.3, 44.3, 44.0 | 55, 58, 53 | 156, 149, 145 |
| 10,000 | `a7246072` | 55.6, 49.4, 51.5 | 125, 88, 108 | 126, 118, 117 |
| | `eeded0d2` | 46.1, 45.1, 44.8 | 71, 60, 56 | 141, 134, 130 |
| | skeleton | 43.4, 43.4, 43.4 | 48.0, 48.5, 47.0 | 57, 55, 54 |
| 15,000 | `a7246072`, data in memory | 90, 72, 70 | 181, 116, 143 | 102, 99, 97 |
| | `eeded0d2`, data in memory | 49.4, 47.1, 46.8 | 89, 69, 66 | 106, 105, 104 |
| | skeleton | 44.2, 44.4, 43.9 | 51.1, 57.5, 48.8 | 46, 47, 43 |

```sh
theseus bench three-servers --secure --server-cores 2 --server-cpus 0-5 --set objects=20000 --set warmup_s=8 --duration 5s --sample 10 --set ops_per_s=13800
```

The other rates have 21,300, 28,800 and 43,800 there. Two runs at a time shared a 32-core virtual machine (AMD EPYC) and its disk, each with six cores for servers and ten for the generator. At most 5% of any second was stolen.
On a quicker machine, [a later build](../two-loops.md#first-touches-of-the-heap) held the limit at 7,500 in three runs of four. The skeleton was not run there.
