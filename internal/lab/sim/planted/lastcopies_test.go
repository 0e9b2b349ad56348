package planted

func init() {
	bugs = append(bugs,
		bug{"a late merge ignores every guard", "rescue/gate.go",
			"own.TakesLate(name, tag, page.AsOf)", "own != nil"},
		bug{"a late merge trusts a former member like a member", "rescue/late.go",
			"(view.Has(j.source.Server) || s.shard.StandsInFor() == j.source.Server)", "view.Epoch() > 0"},
	)
	rareBugs = append(rareBugs,
		bug{"a late merge trusts its old disk", "rescue/late.go",
			"return !s.mayBeOld() && ", "return "},
		bug{"a late merge trusts a source's old disk", "rescue/late.go",
			"r.Since != 0 && !s.shard.Muted()", "r.Since != 0"},
		bug{"a late merge believes the views that a muted source has heard of", "rescue/late.go",
			"max(r.Since, r.Horizon.Fence+1))", "page.AsOf)"},
		bug{"a late merge believes the views that a former member has heard of", "rescue/late.go",
			"; !s.shard.Serves() {", "; !page.Votes {"},
		bug{"a stand-in takes a handoff from a copy that has missed deletes", "rescue/late.go",
			" && !r.MissedDeletes", ""},
		bug{"a late merge puts an overruled copy's values in their places", "rescue/gate.go",
			"!reconfig.Overrules(view, page.AsOf)", "view.Epoch() > 0"},
		bug{"a copy with an unread value counts as merged", "rescue/merge.go",
			"if !j.unread {", "if true {"},
		bug{"a leaver is called safe after a partial merge", "rescue/unread.go",
			" || v.partial)", ")"},
		bug{"an update that fails keeps a merged copy from its release", "rescue/included.go",
			"ClientsDigest() != in.Digest", "Digest() != in.Digest"},
		bug{"an orphan stays released after another merge", "rescue/merge.go",
			"s.shard.Salvage.SetIncluded(reconfig.Inclusion{})", ""},
		bug{"any recovery releases a copy that one has merged", "rescue/included.go",
			"reconfig.Overrules(view, in.Config) || ", ""},
	)
}
