# Scheduling the tests

## The problem

`.ci/run` took 35 to 37 minutes on 32 cores. It ran four lanes, and each lane ran its packages in turn. `test/outside -long` took 29 minutes because its tests ran one after another.
`./test.sh` took 26 minutes on two cores from a cold build cache, and kept them 57% busy. The targets were 20 minutes and about 15, with no test dropped or made easier.

We timed every test in a process of its own. The figures are from a busy machine, so they are high.

| work | CPU | limited by |
| --- | --- | --- |
| tests with real servers | about 11,000 s | waiting: most use 0.2 to 2 cores |
| planted bugs | 4,200 s | CPU |
| Spin with `-full` | 1,500 s | CPU |
| `TestHandoversSurviveADeathAtEveryStep -full` | 1,900 s of the first row | 200 reconfigurations in series, which take 940 to 1,060 s |

The last row is the floor. Two clusters with 100 reconfigurations each would halve it, but no shard would then live through 200, so we left it.

## What we chose

`test/schedule.sh` makes a job of each test in `test/faults`, `test/outside` and `test/security`, and of each other package with real servers.
The programs are built once. Jobs start longest first, when the cores that [`test/costs.txt`](../test/costs.txt) gives them are free. The overload goes last.
Jobs that only compute keep to three eighths of the cores. The default sample of planted bugs is not run apart, since `-full` has the same bugs and seeds.

`./test.sh` runs the simulator, Spin and placement at the lowest priority while the real clusters wait, and runs `test/faults` beside `test/outside`.
[The log](runs/ci.md) has every run.

## Open bugs

Their tests run last, each on four cores of its own (`test/open.sh`), since many overload their servers. Each job of the schedule has a mount namespace of its own, so that none keeps another's volume alive.

## What failed

- **Computing at idle priority on all cores** (`6f1a5a0`). We expected that to be free. Two tests with deadlines failed within four minutes.
  A sleeping process still woke within 2 ms at p99, so the likely cause is shared caches and hardware threads.
- **Priority alone for `TestShortLivedObjectsDoNotPileUp`.** Its server's loop is half busy, and a delay of half a second fails the test.
  It failed five times of five on shared cores, three of them at a raised priority. It now has four cores to itself before the computing starts.
- **`test/security` beside `test/faults` on two cores.** Too few headsets got through a flood in time.
- **Sharing one build** first had a bug of its own: a build with flags overwrote the plain one.

## "Address already in use"

It came back once, in a test that restarts a server inside the test process. The likely holder is a child of a parallel test: between fork and exec, it has a copy of the old listener.
The test now waits until the port refuses connections.

Reading `test/outside` showed three more ways. It gave up its claim on the ports before it killed the servers. It probed a port by listening, which a child could inherit.
And its servers outlived a test that panicked or timed out. All three are closed, but we can't tell which caused the earlier failures.

We did not find what once killed a frozen server there. Its servers now have process groups of their own, so a signal to the test's group can't reach them.
