package planted

import "testing"

// shareBugs must be caught by the simulator's scenes of one subject's bursts.
var shareBugs = []bug{
	{"a share refuses what it should delay", "node/share.go",
		"if waited >= c.req.Timeout/2 ||", "if true ||"},
}

func TestShareBugsAreCaught(t *testing.T) {
	requireSimFails(t, shareBugs, "-run", "TestAShareDelays|TestUpdatesBehindALargePut")
}
