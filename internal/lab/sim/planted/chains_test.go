package planted

import "testing"

// chainBugs must be caught by the simulator's TestChains.
var chainBugs = []bug{
	{"a follower's tag may be below its predecessor's", "register/chain.go",
		"w.attempt.notBefore = r.endRange(op)", "r.endRange(op)"},
	{"a put that is followed takes any second tag", "register/write.go",
		"at != 0 && tag.Time >= at {", "at != 0 && false {"},
	{"a coordinator takes a follower of a put that it doesn't know", "register/chain.go",
		"return slices.Contains(o.succeeded, id)", "return true"},
	{"a relay takes a follower of a put that it doesn't know", "node/chain.go",
		"!known || before != nil", "known && before != nil"},
	{"a relay retries a put that is followed", "node/chain.go",
		"w.chained, c.retry.chained = true, true", "c.retry.chained = true"},
	{"a relay takes a failed put for a success", "node/chain.go",
		"if reply.Status == register.OK {", "if reply.Status >= register.OK {"},
	{"an update doesn't depend on its predecessor", "update/after.go",
		"return !recorded || before.verdict != Applied", "return recorded && before.verdict != Applied"},
	{"an update follows one that has failed", "update/after.go",
		"return !recorded || before.verdict != Applied", "return !recorded && before.verdict == Applied"},
	{"a follower's swap is not fenced", "update/after.go",
		"req.update.Version = before.tag", "req.update.Version = before.tag.Max(s.current.Tag)"},
	{"a void follower's failure is not recorded", "update/sequencer.go",
		"		s.outcomes.record(outcome{id: u.ID, verdict: ConditionFailed})\n", ""},
}

// latePutBugs are caught by one scene.
var latePutBugs = []bug{
	{"a sequenced place takes a follower by itself", "node/chain.go",
		"r.Update.After = link.Predecessor()", ""},
	{"a sequenced place applies a followed put anew", "node/chain.go",
		"case a.Followed:", "case a.Followed && false:"},
	{"a followed put's retry takes a new tag", "register/write.go",
		"if w.attempt.Followed {", "if false {"},
}

func TestChainBugsAreCaught(t *testing.T) {
	requireSimFails(t, chainBugs, "-run", "TestChains", "-chains-seeds", "3000")
	requireSimFails(t, latePutBugs, "-run", "TestALateFirstPut")
}
