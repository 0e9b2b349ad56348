package planted

func init() {
	bugs = append(bugs,
		bug{"a late merge ignores every guard", "rescue/gate.go",
			"own.TakesLate(name, tag, page.AsOf)", "own != nil"},
	)
	rareBugs = append(rareBugs,
		bug{"a late merge puts an overruled copy's values in their places", "rescue/gate.go",
			"!reconfig.Overrules(view, page.AsOf)", "view.Epoch() > 0"},
		bug{"a copy with an unread value counts as merged", "rescue/merge.go",
			"if !j.unread {", "if true {"},
		bug{"a leaver is called safe after a partial merge", "rescue/unread.go",
			" || v.partial)", ")"},
		bug{"an orphan stays released after another merge", "rescue/merge.go",
			"s.shard.Salvage.SetIncluded(reconfig.Inclusion{})", ""},
	)
}
