# Planted bugs by name

**Chosen:** each planted bug stands at its site, as a comparison with the constant `plant.Bug`. One build with the tag `planted` serves them all.

## The problem

A bug used to be two quotations, the right text and the wrong, which `go build -overlay` swapped. There were about 540.

- The quotations held the code still. Any edit near one broke it, and about 90 were on a call's path, where the next work for speed was.
- Each bug was a build of its own, mostly of the simulator's whole test program. A run of CI left about 20 GB in the build cache, and wrote it to the disk on which real servers were timing their syncs.
- Nobody could afford to measure how rarely a bug was caught, so a change that dealt the seeds afresh could fail CI for no fault of its own.

## The form of a site

| option | verdict |
| --- | --- |
| A function, `plant.Bug("name")`, which returns false without the tag | Built first. We expected the compiler to remove it. **Two of 306 sites stayed in the production binary,** both inside closures that were inlined. Its cost also changed what was inlined: about 100 functions changed size, and on a call's path `castVote`, `version` and the loop's `take` became calls |
| `plant.On && plant.Bug("name")` | Not built. It says everything twice |
| **A string, `plant.Bug == "name"`,** a constant without the tag and a variable with it | Chosen. No name is left in the binary, which `test/imports` checks. With the same 306 sites about 50 functions changed size, most by under 30 bytes. On a call's path only `storesTooLate` became a call. We did not time that |

The cost is in reading. The core has about 550 sites, and some lines are long. In return, most guards now say what they prevent.

A script converted three fifths of the bugs: it looked for the one expression or statement whose removal gave the wrong text. The rest were rewritten one by one.
It made one kind of mistake. In `f() && plant.Bug != "name"`, `f` still runs, and one bug was no longer caught because `f` did the work. Put the comparison first if `f` has effects.

Without the tag, the traces of 100 to 300 seeds were the same before and after each of the four steps.
Moving the server's five bugs into the common list lost one: its test skips with fewer than three threads, and the list gave two. A run of the real list found that, and our own script for measuring had hidden it.

## What it gained

All 560 bugs take about 1,250 s of CPU, on one thread each and apart from about ten builds. In a whole CI on a crowded machine, their one job took 295 s and 1,650 s of CPU.
We did not run the old form again. [An earlier run](ci.md#the-problem), with far fewer bugs, took 4,200 s, and the schedule had set aside about 18,000 core-seconds for them.

## The rare ones

A seed takes 0.09 s, so a count over 20,000 seeds for each bug was still out of reach. We took the first catch instead, and salted the simulator's dice to see other deals.

| bug | what was to catch it | first catch, by deal |
| --- | --- | --- |
| no neighbour's word ends the hold after a cut | 120 seeds | within them three times, and **missed** once |
| amnesia ends in any view without the server | 500 seeds | 71, 113, **755**, 62 |
| amnesia is forgotten at a change of view | 500 seeds | 73, 195, 234, 6 |
| a sweep ignores later ballots | 3,000 seeds | 15, 176, 836, and none in about 1,300 |
| a stand-in waits for links that nothing opens | a scene | **missed** in 1 deal of 4 |
| a fill is patient with the dead | a scene | **missed** in 1 deal of 16 |

These now have scenes that roll no dice, or that caught them in 30 deals of 30. So do about twenty that `soak` first caught only after some hundreds of seeds, or not in the time that we gave it.
For half of those, a script that caught them was already in their package's tests. The price is that CI no longer shows that random seeds would find them. They stay listed under `soak` as well, for `-rate`.

Our wrong guess was that a scene is safe because it is scripted. Scenes in the simulator roll dice too, for ids and jitter. One that we had just written caught its bug in only 8 deals of 12, since it let the dice pick two accounts.
Most scenes caught their bugs in all of 15 other deals.

The bugs that only seeds catch were all first caught within a quarter of their budgets, and several budgets were raised to leave more room.

The situations that tests must reach were left alone. The rarest of `TestSeeds`, "a place retires", came in 17 of 8,000 seeds, so 5,000 seeds miss it about once in 40,000 deals. The next came in 32.
In the simulator's other tests, the rarest came 10 times.
