package planted

func init() {
	rareBugs = append(rareBugs,
		bug{"a successor that is behind takes part in tombstone GC", "reconfig/tombstones.go",
			"if s.Behind() {", "if false {"},
		bug{"a pull from the leaver outlasts the succession", "reconfig/successor.go",
			"if p.gather == was.gather {", "if false {"},
		bug{"a disk that may be old answers a successor", "reconfig/successor.go",
			"case !s.votes() || Overrules(", "case Overrules("},
	)
}
