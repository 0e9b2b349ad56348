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

	// Leaks and stalls.

	// Spaces.
}

// rareBugs need so many coincidences that seeds within the budget miss them.
// The scripts in the tests of packages register, update and reconfig must catch them instead.
var rareBugs = []bug{
	// The seeds catch these two as well.

}
