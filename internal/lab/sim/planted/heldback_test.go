package planted

// These let a recovery serve part of a transaction, or hold back a place that it must serve.
func init() {
	eraBugs["HeldBack|ItsMark|TheMark|AFarCopyIsServed"] = []bug{
		{"an orphan gets a mark that its source lacks", "rescue/merge.go", "!wasGapless || !s.shard.Record().Gapless", "!wasGapless && false"},
		{"an orphan gets no mark", "rescue/merge.go", "s.shard.Salvage.InheritMark(j.gapless)", ""},
	}
}
