# A manual for a stranger, and numbered releases

**The problem.** Each fix had added its corner case to the users' pages, in the code's own words. A new user couldn't follow sentences such as "Given-up servers can serve beside it".
The README was mostly caveats, with figures from four commits, and the pages named releases by their commits.

**What was chosen.** A page keeps what a user can act on. The exact rules moved, mostly word for word, to the `doc.go` of the package that keeps them, and the page links there.

| page | words before | after |
| --- | --- | --- |
| README | 1,492 | 770 |
| CHANGELOG | 4,706 | 1,860 |
| conditions | 8,629 | 3,580 |
| architecture | 5,317 | 2,840 |
| performance | 1,752 | 1,090 |
| promises | 1,507 | 860 |
| glossary | 1,361 | 510 |
| sizing | 1,324 | 1,080 |
| histories | 861 | 860 |

- The argument for safety stays whole, since a reader can't check half of it. So does the format of histories, which is a reference.
- The changelog keeps upgrade steps and changes that a program can notice. Its lists of fixes are summaries, since [bugs](bugs/README.md) has each one.
- Older figures that newer runs cover left the page on performance, and are still in [results](../results/README.md).
- A separate page of corner cases was the other option. It would have kept the total, and stayed far from the code whose changes outdate it.

**Numbers.** `4d7cf3e`, `c008a149`, `a7246072` and `423a2fdf` are 0.1 to 0.4. One constant has the current number, and a test ties the changelog and the clients' packages to it.
Git tags were the other option, but a copy of the source without them would print no number. A build from a checkout adds its commit, so that `status` still tells two builds apart during an upgrade.

**What was lost.** Each sentence of the pages at `64cf5cc6` was matched by its rarer words against today's pages, comments and help, and those with no close match were read. The operating guide, the runbook, and the pages on security and sizing were also read side by side.
Nearly all had been reworded or moved. About twenty facts were nowhere, and are back: most are steps of the operating guide and the runbook, such as how to undo a refused upgrade on Kubernetes, and three are parts of promise 5.
A sentence that kept its words but lost a qualifier could pass that match. Older figures of speed were left out on purpose.

**Not checked.** The moved rules were not checked against the code again.
