# A value that was read goes back after its home is destroyed

**Open.** Wrong answer. Found by an outside tester.

**How it shows.** Under `--survive region`, a home is cut off and takes a put within the next second. A read at home returns the new value. The home is destroyed, and after `recover` a read returns the old one.

**Cause.** Only calls that change something wait for two regions (`node/farcopy.go`). A read ends on the home's majority, which has the unacknowledged write. This was read in the code, and not proved by a patch.

**Known fix.** Show no version until two regions are known to hold it, and remember that for each object, so that settled objects are still read at home. Listings, watches and snapshots need the same rule.

**Test.** `TestAValueThatWasReadOutlivesItsHome` in the simulator, an expected failure. Its control has no cut, and must pass.
