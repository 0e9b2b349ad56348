# Three simulated seeds of 100,000 fail, one of them perhaps on an answer

**Open.** Wrong answer. Found by a soak of the simulator.

**How it shows.** At `5e4d4095`, from 1300000000. None has been traced, so each may be a fault of the system or of the check. Any change to the core reshuffles seeds, so replay them at that commit.

| seed | what the simulator says |
| --- | --- |
| 1300060620 | A plain delete, whose retry made inquiries, succeeds without a version, and has not been overwritten. **If the check is right, an acknowledged delete was not applied.** |
| 1300062840 | A server still has a damaged value after 20 minutes |
| 1300036228 | The simulator's own `lostOpenProposal` panics, as it asks a node with no shards for a view |

**Test.** `internal/lab/sim/failing_seeds_test.go`, which is expected to fail.
