# A home that came back after its recovery left shards on one copy for good

**Fixed.** A hang. A tester found it on real processes.

**How it showed.** With `--survive region` and two regions, the home loses power with writes under way. `recover` restarts its shards from the far copies, and the home's servers boot again. After 70 s, 14 of 24 puts still failed.

**Cause.** A returned server keeps its overruled copy until that is saved under `lost+found/`, and can take no seat meanwhile. Those writes needed two regions, and so needed that very server to take a seat.

**Fix.** Such a write is marked, and goes on without a second region if the shard has none that is up. To have the plan pass over the server would not do, as every server at home may have such a copy.

**Cost.** A value that is saved in this way is in one region until the shard has grown.

**Test.** `TestAHomeThatReturnsAfterItsRecoveryTakesSeatsAgain`.
