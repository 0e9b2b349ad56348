# Replacements at `ae3ec33e`

The command and the current figures are in [the results](../../results/replacements.md). Here the generator was built to preload and read back 4,096 objects at once, and *stolen* is the host's share of the worst second.
No call failed, no history had a violation, and drains took 16 to 17 s.

| build | stolen | calm p99 | whole run's p99 | worst 5 s | µs a call | mean memory, MB | copies restored, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c008a149` | 26% | 84 / 82 / 153 | 420 / 395 / 541 | 598 / 594 / 885 | 205 | 222 | 14 |
| | 0% | 73 / 74 / 148 | 90 / 89 / 159 | 152 / 150 / 231 | 179 | 209 | 10 |
| | 0% | 67 / 68 / 148 | 127 / 117 / 178 | 193 / 170 / 299 | 167 | 237 | 11 |
| `ae3ec33e` | 13% | 56 / 55 / 96 | 166 / 148 / 233 | 311 / 279 / 377 | 199 | 300 | 13 |
| | 0% | 51 / 51 / 92 | 86 / 86 / 144 | 114 / 113 / 270 | 186 | 368 | 11 |
| | 1% | 51 / 51 / 92 | 92 / 88 / 181 | 164 / 163 / 293 | 184 | 345 | 13 |

Calm p99 is clearly lower. Through churn the two builds' ranges overlap.
