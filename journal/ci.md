# Scheduling the tests

Three schedules so far. The third is what runs, and the earlier ones explain rules that it kept.

## The third schedule

CI took 35 minutes, and had refused four of nine changes, each for about one job in 550. Planted bugs and Spin took nearly half of its CPU.
They ran on four cores beside the tests with deadlines, and then on sixteen beside the overload tests. **That they caused any of those failures is not proven,** and one or two runs can't show that fewer fail now.

| change | gain |
| --- | --- |
| [One build for all planted bugs](planted-bugs.md) | 1,650 s of CPU for all, and none of the 20 GB that their builds wrote to the servers' disk |
| Spin without `-DCOLLAPSE` | 1,250 s of CPU where it took 2,010, with the same numbers of states. The largest search needs 4.5 GB |
| The jobs that only compute go first, on all cores, and no server starts until they end | Nothing computes beside a deadline, and their failures show in the first minutes. The code that moved jobs between cores is gone |
| Servers get the four cores back, at 0.85 for each core and not 0.95 | About as many jobs share the disk as before, with more room |

We had taken compressed states for a saving. In `ledger.pml` they took 63 s and 575 MB, against 28 s and 396 MB without, since a state is only 44 bytes. A larger hash table then gained a second more, and was left out.

The price of going first is the tail: cores stand idle while the last job ends. In the first run, on a crowded machine, that was the simulator's tests, after 524 s and on 2.5 cores.
Its long tests ran in series, and now run side by side. The next longest was placement's `-full`, at 378 s.
That run took 31 minutes, at a load average of 40 to 80, and 530 of its 531 jobs passed. `TestHiccupsAtHighLoadRefuseNothing` failed as the host took 12% of the time, and other work shared its cores. **The cause is not proven.**

### Compilers beside deadlines

The longest jobs start first, and seven of them began by compiling: the unit tests, two builds with the race detector, three older releases and the conformance suite. Each has two to four cores set aside, and compiles on eight.
So the machine was fullest just as the longest fault tests began. The job `warm` now compiles all that among the jobs that only compute. It took 810 s of CPU from a partly warm cache, which is an upper bound on what has moved.
The disk is also synced before the first server starts, so that no build is written back beside their syncs. **Neither change is shown to prevent a failure.**

### More room

At 0.85 for each core, the jobs with servers used 19 to 24 of the 32 cores in every minute, and 27 jobs used at least 15% more than was set aside for them. Most untraced failures have come on crowded cores, and CI may take 45 minutes.
So those jobs get what they used, and the share is 0.7. Replaying a run's times under the new share puts the price at four to five minutes. The first run with it took 38 minutes, against 30 before, but had new tests too and shared its machine. The disk is also synced before each overload test, which follows others that wrote gigabytes.
**Neither change is shown to prevent a failure.**

Each job also gets an empty `/dev/shm`. A dead server leaves two files there, and every start reads the folder. With 68,000 files from several runs, that took about 0.3 s of CPU for each start.

## The second schedule

CI had grown to 25 minutes on a good day and 50 on a bad one, and had refused two of five changes. `./test.sh` took 18 minutes on two cores. The targets were 20 and 12.
We worked from the table of costs and from single jobs on four cores, so **the gains below are estimates unless they say otherwise.** [The results](../results/ci.md) have the whole runs.

A day's 24.5 minutes were about 60 s of building, 1,100 s of jobs with servers on 20 cores, 220 s of overload, and the open bugs. The jobs set aside about 26,000 core-seconds.
So the run is bound by the cores handed out, and the longest job (1,060 s) was only just hidden behind that.

| change | gain |
| --- | --- |
| Servers get 28 cores, not 20. Computing gets 4, then 16 beside the overload tests, then all | about 300 s. Its 12 cores used to stand idle once it had ended |
| The handover test on three clusters | its job took 260 s, measured, where it took 1,060. Alone this gains nothing; without it nothing else could |
| 161 of 488 jobs in `faults`, `outside` and `security` left out | about 50 s. Half only skipped, and most of the rest were cheap |
| Open bugs as ordinary jobs | up to 100 s of a phase in which most cores were idle |
| `TestShortLivedObjects…` no longer has 12 cores and a half-empty machine for its 130 s | about 70 s |
| 1.15 cores handed out for each, not 1.1 | about 40 s |
| Cached results | `pure` takes 320 s of CPU, measured, and none when the core is unchanged |

### Which jobs check nothing new

[`test/schedule`](../test/schedule/source.go) parses the tests. It follows names from each test through the package, and leaves out the long form only if the flag's variable is out of reach.
It leaves out the short form only if the first statement skips without the flag. Anything else gets both. Names are not resolved to types, so a mistake can only add a job.
81 tests ran alike in both forms, and 80 short forms only skipped.

- *A list kept by hand* would silently lose the long form of a test that gains one.
- *Noting at run time whether the flag was read* is exact, but needs an accessor in a hundred lines of fault tests, and the long form can't start until the short one has ended.
- *Only the long form of every test* would lose the short forms' other timing: their regions are ten times closer.

The schedule moved from the shell to Go for this, and now has tests of its own.

### The handovers

Three tests share one body, with 67 reconfigurations each. Each has every death with and without its disk. **No shard now lives through 200,** which is the price.
Parallel subtests would have put three loads and three checks of history in one process, which no run had tried. As tests of their own, each runs as the one did.

### What may be cached

`go test` keys a result by the test program, the variables that it read and the files that it opened in the module. It can't see a program that a test builds or runs.
So only the core and the simulator are cached, and only while nothing of ours below them imports `os/exec` or the network. Packages with goroutines and sockets are not: a second run of those is a second chance to find a race.

CI builds with `-trimpath`, so the key is the same in every checkout. That has a trap, which we found by reasoning and not by a failure: a file opened by its absolute path in one checkout is outside the module in the next, and is not checked.
A package that calls `filepath.Abs` or `os.Getwd` is therefore not cached. We checked that a second clone hits the cache, and that a changed scenario in it fails.
We first thought that only the scenarios read files. Fuzz tests do too, and one of them cost the simulator its whole entry. Both now run as a job apart.
`-trimpath` should also let checkouts share the planted bugs' builds. The default doesn't use it, so that it shares its builds with a plain `go build`.

### Speed

Seven tests asserted a rate or a time, and most of the special cases served them: a delicate job, a pause of all computing, lanes that waited for it. Their figures now go through
[`speed`](../internal/lab/testutil/speed/speed.go), with the same limits, and only `./test.sh speed` enforces them. Copying the tests into `Benchmark` functions would have written each load twice.
Two had no figure but zero: `TestHiccups…` and `TestShortLivedObjects…` allowed no refusal at a given load. That is a rate in disguise, and it moved too. **CI no longer notices if these get slower.**

Three figures later went back, as they are behaviour: hiccups refuse nothing and fail nothing, and an overload on uneven disks leaves at most 1% of its failures unknown. They held in two runs of two at a load average of 70 to 80.
The same 1% in `TestThreeTimesCapacityIsRefusedAndThenForgotten` did not, with small reads: 3.4% and 1.7%. So it stays with `speed`, as does the flood's.

Four other tests have little to spare and were left as they are, so one lane of four cores remains. The overload tests still run last and alone: they pin their servers to the same six cores, and write as fast as the disk allows.
Running them beside the rest would save about 100 s. We had no run to show that the others would bear it, and a failed run costs more.

### A host that steals

One sample with 5% stolen used to halve the schedule for two minutes and pause the computing, which is how runs came to take 48 minutes. We saw such a sample in most runs of a few minutes.
The schedule now hands out less by three times the share stolen, down to the old 0.6 for each core, and forgets within a minute or two.

### Two cores

| `./test.sh` | units | clusters | faults | all |
| --- | --- | --- | --- | --- |
| as it was, with a partly warm build cache | 111 s | 532 s | 419 s | 1,062 s |
| 28 more tests left to CI, and an empty cache | 167 s | 391 s | 212 s | 795 s |
| about 20 more, and new tests added | 168 s | 250 s | 211 s | 732 s |
| two more, and `-short` for the simulator | 174 s | 250 s | 185 s | 669 s |

None of the four passed, as the tree was changing: each had one to four failed tests. In the first two, one of those took about 50 s. The time goes in waiting, four tests at once.
We expected the simulator to fit in the gaps. It did until the third run, where it went on for 81 s after the rest, and for 38 s in the fourth.
More at once would be faster, but in the first run a call in `test/outside` already overran its deadline by a second, probably beside a flood in `test/faults`. So we left more to CI instead ([`test/slow.txt`](../test/slow.txt)), the floods among them.
In the second, a volume failed to come back after its power cut. Mount namespaces were being made beside the run, and such a one keeps a copy. The default now has mounts of its own too.

### Lint

ESLint and ShellCheck needed no choosing. For C#, Debian has Gendarme, which is from before `async`, and we didn't try it. The .NET SDK has analyzers of its own, and its compiler runs them against Mono's assemblies with no project and no packages.
They found nothing worse than style. One of ESLint's dependencies holds a Go package, which `./...` picked up until `go.mod` ignored `node_modules`.

### The whole runs

| commit | machine | time | jobs that failed |
| --- | --- | --- | --- |
| `f85aa380` | shared with other work, at a load of up to 300 | 33 min 32 s | 10 of 408 |
| `95fd27b0` | idle, but for one job at the lowest priority | 18 min 37 s | none of 413 |
| `648ee7d1` | idle | 17 min 9 s | none of 413 |

The first run was made early and on a crowded machine, on purpose: eight streams of work had each run only their own tests. It was worth the noise.

| its failures | cause |
| --- | --- |
| Four groups of planted bugs | A stale quote, a renamed scene that a `-run` pattern no longer matched, and two bugs that their tests no longer caught |
| Lint; the list of metrics | A file that wasn't formatted; a metric that exists only while a server is sick |
| `conformance` | `-trimpath` hid `GOROOT`; an old bug, in which a slow upload began again after each pause; a race in a test's setup. "An old reading of the clock is ignored" also failed once in TypeScript, and **wasn't explained** in 400 more runs |
| The upgrade | The test demanded more than is promised |
| `TestADiskNeverVotes…/all_files_truncated` | The test left its premise to the background load. Doubling the log's tail made the store start a new segment, and a last put alone didn't tell the peer of it. A put and then a get passed 30 times of 30 |
| `TestAServerThatIsCutOffFromItsPeersFailsNoCall` | Two adds of 10,800 calls ended unknown. It then passed eight times. **The cause isn't proven** |

A whole run took about 17 GB of disk, which is probably Go's build cache for the planted bugs. Killed servers also leave their witness files in `/dev/shm`: 22,000 after two hours of tests.

## The first schedule

### The problem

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

### What we chose

`test/schedule.sh` makes a job of each test in `test/faults`, `test/outside` and `test/security`, and of each other package with real servers.
The programs are built once. Jobs start longest first, when the cores that [`test/costs.txt`](../test/costs.txt) gives them are free. The overload goes last.
Jobs that only compute keep to three eighths of the cores. The default sample of planted bugs is not run apart, since `-full` has the same bugs and seeds.

`./test.sh` runs the simulator, Spin and placement at the lowest priority while the real clusters wait, and runs `test/faults` beside `test/outside`.
[The log](runs/ci.md) has every run.

### Open bugs

Their tests run last, each on four cores of its own (`test/open.sh`), since many overload their servers. Each job of the schedule has a mount namespace of its own, so that none keeps another's volume alive.

### What failed

- **Computing at idle priority on all cores** (`6f1a5a0`). We expected that to be free. Two tests with deadlines failed within four minutes.
  A sleeping process still woke within 2 ms at p99, so the likely cause is shared caches and hardware threads.
- **Priority alone for `TestShortLivedObjectsDoNotPileUp`.** Its server's loop is half busy, and a delay of half a second fails the test.
  It failed five times of five on shared cores, three of them at a raised priority. It now has four cores to itself before the computing starts.
- **`test/security` beside `test/faults` on two cores.** Too few headsets got through a flood in time.
- **Sharing one build** first had a bug of its own: a build with flags overwrote the plain one.

### "Address already in use"

It came back once, in a test that restarts a server inside the test process. The likely holder is a child of a parallel test: between fork and exec, it has a copy of the old listener.
The test now waits until the port refuses connections.

Reading `test/outside` showed three more ways. It gave up its claim on the ports before it killed the servers. It probed a port by listening, which a child could inherit.
And its servers outlived a test that panicked or timed out. All three are closed, but we can't tell which caused the earlier failures.

We did not find what once killed a frozen server there. Its servers now have process groups of their own, so a signal to the test's group can't reach them.

## With spaces, homes, chains and transactions

A run on an overloaded machine failed 16 of 440 jobs. It was worth it: it found [an add counted twice](bugs/chained-retry-across-upgrade.md), a rotation's check that missed a server, garbage in the C# client, a snippet that didn't run, and two planted bugs that were no longer caught.
Five jobs seem to have failed for want of CPU. Four failed because we trimmed Go's build cache meanwhile: a file's age there doesn't say whether it is in use.

A quiet run at `6cebe99e` took 24.5 minutes for 449 jobs, from a nearly empty cache. It failed two: [a put made unknown by its follower](bugs/given-up-follower-fails-put.md), and one of those planted bugs, which a scene now catches.
The planted bugs take the last ten minutes, as each one builds the simulator again.

With both mended, all 449 passed at `e540b9b5` in 20 minutes 10 seconds, with a warm cache.
