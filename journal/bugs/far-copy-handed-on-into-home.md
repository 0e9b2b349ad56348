# A draining far copy handed its data into the home, and called that safe

**Fixed.** Lost data. Found by a tester, on real processes.

**How it showed.** Under `--survive region`, both members at home were down, and another server ran there. The far copy's server drained, and was wiped once it had logged that its data was safe. The home was then destroyed, and 27 of 200 objects were gone. A third region had room throughout.

**Cause.** A handoff preferred the leaver's region, and took all others for equal.

**Fix.** A copy from outside a home goes there last. If the space must survive a region, such a handoff is only a last resort: it counts for nothing, and is made again when a server appears outside (`exposes` in `rescue/handoff.go`).

**Cost.** Without such a server, a keeper's drain waits.

**Test.** `TestAFarCopyIsSafeOnlyWithAKeeperOutsideTheHome`, with a planted bug.
