package planted

// These let a recovery serve part of a transaction, or hold back a place that it must serve.
func init() {
	eraBugs["HeldBack|ItsMark|TheMark|AFarCopyIsServed"] = []bug{
		{"a recovery holds nothing back", "reconfig/force.go", "s.Saved.holdUnproven()", ""},
		{"a member ignores its hold", "update/hold.go", "return isPlace && (", "return false && isPlace && ("},
		{"a gap leaves the mark on", "reconfig/gapless.go", "m.record.Gapless, m.record.Awaited = false, false", ""},
		{"every copy takes itself for a far one", "reconfig/gapless.go", "return l.record.Awaited && !l.Muted()", "return l.record.Gapless"},
		{"an orphan gets a mark that its source lacks", "rescue/merge.go", "!wasGapless || !s.shard.Record().Gapless", "!wasGapless && false"},
		{"a far copy suspects a gap after a restart", "reconfig/gapless.go", "return l.record.Awaited && !l.Muted()", "return false"},
		{"an orphan gets no mark", "rescue/merge.go", "s.shard.Salvage.InheritMark(j.gapless)", ""},
		{"a far copy takes a version ahead of its proposal", "reconfig/ahead.go", "m.Kind != register.Store", "true"},
	}
}
