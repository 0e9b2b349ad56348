package planted

func init() {
	bugs = append(bugs,
		bug{"a late merge ignores every guard", "rescue/late.go",
			"own.TakesLate(o.Name, o.Version.Tag, page.AsOf)", "true"},
		bug{"a late merge ignores the fence", "register/horizon.go",
			"return !r.fenced(m) && ", "return "},
		bug{"a late merge ignores a flush", "register/horizon.go",
			" && !r.fromFormerMember(m) && ", " && "},
		bug{"a late merge trusts a former member like a member", "rescue/late.go",
			"(view.Has(j.source.Server) || s.shard.StandsInFor() == j.source.Server)", "true"},
	)
	rareBugs = append(rareBugs,
		bug{"a late merge trusts its old disk", "rescue/late.go",
			"return !s.mayBeOld() && ", "return "},
		bug{"a late merge trusts a source's old disk", "rescue/late.go",
			"r.Since != 0 && !s.shard.Muted()", "r.Since != 0"},
		bug{"a late merge believes the views that a muted source has heard of", "rescue/late.go",
			"max(r.Since, r.Horizon.Fence+1))", "page.AsOf)"},
		bug{"a late merge puts an overruled copy's values in their places", "rescue/late.go",
			" && !reconfig.Overrules(view, page.AsOf)", ""},
		bug{"a former member's partial copy keeps its fence as an orphan", "reconfig/state.go",
			"r.Horizon.Fence = 0 // as above", "_ = r"},
		bug{"a copy with an unread value counts as merged", "rescue/merge.go",
			"if !j.unread {", "if true {"},
		bug{"a leaver is called safe after a partial merge", "rescue/unread.go",
			" || v.partial)", ")"},
		bug{"any recovery releases a copy that one has merged", "rescue/included.go",
			" && !reconfig.Overrules(view, in.config)", ""},
	)
}
