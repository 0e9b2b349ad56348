package planted

var bugs = []bug{
	// Reads and writes.
	{"an index trusts the first member to answer", "node/index.go",
		"a.view.Quorum(a.answered.Has)", "true"},
	{"an index merges answers from different views", "node/index.go",
		"case r.Epoch != a.view.Epoch():", "case false:"},
	{"an index calls a version agreed that one member lacks", "node/index.go",
		"inA && inB && agreed[0] && a[0].Tag == b[0].Tag", "true"},
	{"a scan trusts its own copy", "node/scan.go",
		"		var unsettled []register.Entry\n", "		var unsettled []register.Entry\n		page.Entries, page.Agreed = own, make([]bool, len(own))\n"},
	{"a scan trusts a tombstone that no quorum holds", "node/scan.go",
		"case !page.Agreed[i], e.Deleted && page.Tentative,", "case !page.Agreed[i] && !e.Deleted,"},
	{"a scan trusts a put that no quorum holds", "node/scan.go",
		"case !page.Agreed[i],", "case !page.Agreed[i] && e.Deleted,"},

	// Dropping tombstones.

	// Damaged values.

	// Offers.

	// Retries.
	{"a restart forgets the time bound", "node/clusterconfig.go",
		"ForgotUntil(n.timeBound.atStart)", "ForgotUntil(0)"},

	// Updates.
	{"an expiry deletes whatever version it finds", "expiry/expiry.go",
		"Condition: update.IfExpiresAt, Version: register.Tag{Time: expires}}", "Condition: update.IfPresent}"},

	// Agreement.

	// Handover.

	// Copies in several parts.

	// Announced restarts.
	{"a restart is waited for without end", "placement/hold.go",
		"Restarting: timing.Restart", "Restarting: 1000 * timing.Restart"},

	// Disks and beginnings.
	{"a peer forgets its ledger when it restarts", "node/diskcheck.go",
		"maps.Copy(c.ledger, cfg.Ledger)", ""},
	{"a restarted server votes without a quorum's word", "node/diskcheck.go",
		"view.Quorum(checked) &&", "(true || view.Quorum(checked)) &&"},
	{"a restarted server doesn't wait for a slow peer", "node/diskcheck.go",
		"c.members.Gone(id) && c.peer(id).searched", "!c.members.Gone(id) || c.peer(id).searched"},
	{"a restarted server gives up a peer that it never looked for", "node/diskcheck.go",
		"c.members.Gone(id) && c.peer(id).searched", "c.members.Gone(id)"},
	{"a restarted server doesn't wait for objections", "node/diskcheck.go",
		"c.Now()-c.firstAt < timing.DiskCheck", "false"},
	{"an init ignores the cluster config that was accepted", "node/bootstrap.go",
		"held.Accepted, held)", "paxos.Ballot{}, held)"},
	{"a founder answers before the sync", "node/bootstrap.go",
		"b.AfterSync(func() {", "b.After(0, func() {"},

	// Leaks and stalls.
	{"lagging copies are never repaired", "node/antientropy.go",
		"if s.Serves() && !s.compareQueued {", "if false {"},

	// Spaces.
	{"a far copy that confirms nothing keeps its seat", "node/farseat.go",
		"!held && j.Now() >= deadline", "false && j.Now() >= deadline"},
	{"the catalogue is swapped without a comparison", "node/spacechange.go",
		"	ch.swapped = true\n", "	ch.swapped, u.Condition = true, update.Always\n"},
	{"a space's founder answers before the sync", "node/catalogue.go",
		"c.AfterSync(func() { c.send(from, reply) })", "c.send(from, reply)"},
}

// rareBugs need so many coincidences that seeds within the budget miss them.
// The scripts in the tests of packages register, update and reconfig must catch them instead.
var rareBugs = []bug{
	{"a tag is retracted while a message from before a restart still counts", "rescue/retract.go",
		"number+3", "number+2"},
	{"a retraction counts its own copy", "rescue/retract.go",
		"id != s.self && ", ""},
	{"a fill gets a fallback that one member has reported", "rescue/retract.go",
		"f != nil && f.complete && ", "f != nil && "},
	// The seeds catch these two as well.

	{"a member agrees to sweep a version that it lacks", "expiry/sweep.go",
		"latest.Tag != e.Tag ||", "e.Tag.Less(latest.Tag) ||"},
}
