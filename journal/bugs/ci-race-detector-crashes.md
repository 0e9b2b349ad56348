# The race detector crashed in a test that runs in virtual time

**Fixed.** A fault of the test. Found by CI.

**How it showed.** Once, at `87c5a804`, `TestABackupFitsItsReadsToASlowLink` died of a SIGSEGV inside the race detector, while `testing/synctest` was running its timers.

**Cause.** In Go 1.26, all the timers of a bubble share one context of the detector's (`unlockAndRun` in `runtime/time.go`). A goroutine that selects on a timer which is due fires it itself, so two processors can use that context at once.
Go's issue 78156 looks like the same.

**Fix.** Every such test goes through `bubble.Test`, which runs it on one processor under the detector. The detector goes by what happens before what, so it needs no parallelism. Without it, the tests run as before.

**Test.** On three busy cores, that test crashed so in 4 runs of 43 before the change. Afterwards it ran over 1,600 times without a crash.
