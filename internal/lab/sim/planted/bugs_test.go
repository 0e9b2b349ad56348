package planted

var bugs = []bug{
	// Reads and writes.

	// Dropping tombstones.

	// Damaged values.

	// Offers.

	// Retries.
	{"a restart forgets the time bound", "node/clusterconfig.go",
		"ForgotUntil(n.timeBound.atStart)", "ForgotUntil(0)"},

	// Updates.

	// Agreement.

	// Handover.

	// Copies in several parts.

	// Announced restarts.

	// Disks and beginnings.
	{"a peer forgets its ledger when it restarts", "node/diskcheck.go",
		"maps.Copy(c.ledger, cfg.Ledger)", ""},
	{"a restarted server votes without a quorum's word", "node/diskcheck.go",
		"view.Quorum(checked) &&", "(true || view.Quorum(checked)) &&"},
	{"a restarted server doesn't wait for a slow peer", "node/diskcheck.go",
		"c.members.Gone(id) && c.peer(id).searchIsOver()", "!c.members.Gone(id) || c.peer(id).searchIsOver()"},
	{"a restarted server gives up a peer that it never looked for", "node/diskcheck.go",
		"c.members.Gone(id) && c.peer(id).searchIsOver()", "c.members.Gone(id)"},
	{"a restarted server doesn't wait for objections", "node/diskcheck.go",
		"c.Now()-c.firstAt < timing.DiskCheck", "false"},

	// Leaks and stalls.

	// Spaces.
}

// rareBugs need so many coincidences that seeds within the budget miss them.
// The scripts in the tests of packages register, update and reconfig must catch them instead.
var rareBugs = []bug{
	// The seeds catch these two as well.

}
