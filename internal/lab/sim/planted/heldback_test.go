package planted

import "testing"

// tearingBugs must be caught by the simulator's recoveries of a bank, or by the cases of the proof.
var tearingBugs = []bug{
	{"a recovery holds nothing back", "rescue/heldback.go", "return !r.AcceptsPartial", "return false"},
	{"a wait is ended in a shard that is held back", "node/rescue.go", "if !acceptPartial {", "if false {"},
	{"a gap leaves the mark on", "reconfig/gapless.go", "m.record.Gapless, m.record.Awaited = false, false", ""},
	{"every copy takes itself for a far one", "reconfig/gapless.go", "return l.record.Awaited && !l.Muted()", "return l.record.Gapless"},
	{"an orphan gets a mark that its source lacks", "rescue/merge.go", "!wasGapless || !s.shard.Record().Gapless", "!wasGapless && false"},
	{"a far copy suspects a gap after a restart", "reconfig/gapless.go", "return l.record.Awaited && !l.Muted()", "return false"},
	{"an orphan gets no mark", "rescue/merge.go", "s.shard.Salvage.InheritMark(j.gapless)", ""},
	{"an overruled copy is heard", "reconfig/shard.go", "Overrules(s.record.View, m.ConfigRange.To)", "false"},
	{"a far copy takes a version ahead of its proposal", "reconfig/ahead.go", "m.Kind != register.Store", "true"},
	{"the proof ignores versions beyond the proposal", "rescue/proof.go", " && in.restIsProposed()", ""},
	{"the proof ignores a gap", "rescue/proof.go", "after < p.GapUntil", "false"},
	{"the proof ignores collected tombstones", "rescue/proof.go", ", after > 0 && after+1 < o.collected", ""},
	{"the proof believes another ballot's commits", "rescue/proof.go", "update.SameBallot(p.proposal.Tag, in.proposal.Tag)", "true"},
}

func TestTearingBugsAreCaught(t *testing.T) {
	requireScenesCatch(t, tearingBugs, "HeldBack|ItsMark|TheMark|InARecoveredPlace|AFarCopyIsServed|ProvedWhole", core+"/rescue")
}
