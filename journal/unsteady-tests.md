# Tests that can fail

These tests and seeds have failed, and no fix is proven. Remove a line when its cause is fixed.
None of these is marked as expected to fail.

- Some fault tests [miss their deadlines when CPU is short](runs/ci.md). The long forms of `TestThreeTimesCapacityIsRefusedAndThenForgotten` and `TestHandoversSurviveADeathAtEveryStep` have done so, as have [`TestUpgrade`](runs/testers.md#the-main-path-after-reuse-and-the-second-loop) and, once, `TestWatchesSurviveAChangeOfNetwork`. No fix is proven.
- `TestReplacementWithNoticeFailsNothing` fails about one run in eight on a starved core, and `TestSleepersCatchUpInOneJump` has no margin in its count of rounds.
- One failure of `TestOwnership/go` is [unexplained](runs/testers.md#seen-once-and-not-explained). So are [two on an overloaded machine](ci.md#the-whole-runs), of a TypeScript rule and of `TestAServerThatIsCutOffFromItsPeersFailsNoCall`.
- Rarely, a seed of the simulator [fails](runs/soaks.md) because an add meets `horizon-ahead-refuses-updates`. Another met `lone-damaged-write-after-power-cut` by way of a mistaken recovery.
- Other seeds have met `lost-proposal-delays-new-space` or `new-space-waits-for-amnesiac`, or sent their last reads to a restored disk that was then refused.
- Two seeds of the simulator [failed a check of progress](runs/soaks.md) in earlier builds, and were left as they were.
- The TypeScript client's `TestChurn` failed once on busy cores, with [its files in memory](bugs/ci-shared-disk-stalls.md). The channel to its frozen headset's process had closed before the test woke it. That is unexplained.
