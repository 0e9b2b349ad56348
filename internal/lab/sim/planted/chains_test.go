package planted

import "testing"

// chainBugs must be caught by the simulator's TestChains.
var chainBugs = []bug{}

// latePutBugs are caught by one scene.
var latePutBugs = []bug{}

func TestChainBugsAreCaught(t *testing.T) {
	requireSimFails(t, chainBugs, "-run", "TestChains", "-chains-seeds", "3000")
	requireSimFails(t, latePutBugs, "-run", "TestALateFirstPut")
}
