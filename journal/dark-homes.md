# What a dark home holds up, and a damaged catalogue

Before homes, a shard without a majority was a disaster, so much of an operator's work waited for every shard. A dark home makes that an ordinary state, which may last.

| what | before | now |
| --- | --- | --- |
| `recover` | Refused until every server that was down was named. Naming a home that was only cut off restarted its spaces from their far copies, beside the home | `--spaces` confines it. A dark home's servers count only in the spaces where they have seats |
| `forget` | Refused likewise | It leaves those spaces out by itself, since a program runs it |
| `/readyz?whole`, `restart --all` | Never passed | They leave out the shards that have stopped with their home |
| a restarted far copy | Was "catching up" for ever, which stopped the roll too. Reading had missed this, and the test on real processes found it | It is not counted |
| the far copy's drain | Hands over all other shards, hands that copy on, and stays to vote | The same |

- **`recover` doesn't spare a dark home by itself,** as that is also how a destroyed one looks. Its explanation warns instead.
  The flag is not `--space`, because `THESEUS_SPACE` in a shell would then confine a recovery unseen.
- **The first rule also counted a dark region in every space that the plan might put there,** in case only it knew of a move. That is every space without a home, for ever. A server with no known seat was never waited for, and that rule now holds for each space.
- **The drain could end once the copy is handed on.** But a home that lost power comes back rebooted, and waits for every member. One that comes back a server short needs the vote. Either would then need an operator, where now neither does.
  So it waits, like that of any shard without a majority, and killing it loses no data.
- With three regions, the spaces without a home are short of a copy for the first 15 minutes. Restarts rightly wait for that.

## A damaged catalogue

No client can write the catalogue's object, so a value that was damaged on every copy stayed so, and a damaged proposal stayed until the next change. A member now writes it again after 5 s (`node/cataloguemend.go`).
For a value it merges the saved copies of every server that runs or has a seat, and swaps on the unreadable version, as `put-back` does.

The first draft asked only servers with seats. A scene showed that a space's founders have none, in the eyes of a member that hasn't heard of it.
A silent server with no known seat may still be alone in knowing a space. So an entry's era now includes the catalogue's version, and a space that is made later wins, as after a recovery. `spec/catalogue.pml` doesn't model the mending.
[One case is slow](bugs/lost-proposal-slow-to-write-off.md).

## Founding in one region

If only the home's servers pledged within a second, a space that must survive its region was founded there alone, and its writes waited for a move. The maker now waits for a pledge from a second region.

## Two tests that seemed to be flaky

`TestSeedReplaysExactly` gave "two different traces" on seeds with transactions. The trace panicked on an operation that it had no name for, and the stack's addresses differed. It fails every time just before 49255a66, which fixed that.
`TestCallsThatNeedAFarCopyOrRegionCrowdNoOthersOut` failed once, and the output was not kept. It then passed 940 times, and 30 traces of it were identical. No new loop over a map, in the core or the simulator, lets the order change a run's course.
