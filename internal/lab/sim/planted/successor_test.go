package planted

func init() {
	rareBugs = append(rareBugs,
		bug{"a successor that is behind takes part in tombstone GC", "reconfig/tombstones.go",
			"if gc.successor.behind() {", "if false {"},
		bug{"a pull from the leaver outlasts the succession", "reconfig/pull.go",
			"if p.gather == g {", "if false {"},
		bug{"a disk that may be old answers a successor", "reconfig/leave.go",
			"case !lv.votes() || Overrules(", "case Overrules("},
	)
}
