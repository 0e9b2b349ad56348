package spec

import "testing"

func TestOldDisk(t *testing.T) {
	check(t, "olddisk.pml", []search{
		{},
		{defines: "-DCOPIES=5", long: true},
		{defines: "-DVOTES_FIRST", bug: true},
		{defines: "-DGIVES_UP", bug: true},
		{defines: "-DCOPIES=5 -DMAJORITY", bug: true, long: true},
		{defines: "-DCOPIES=5 -DKEEPS_PULLS", bug: true, long: true},
		{defines: "-DTRUSTS_MATCH", bug: true},
		{defines: "-DNOTES_LATE", bug: true},
	})
}

func TestRecall(t *testing.T) {
	check(t, "recall.pml", []search{
		{},
		{defines: "-DNO_LEAP", bug: true},
		{defines: "-DNO_ADOPTION", bug: true},
		{defines: "-DONE_PEER", bug: true},
	})
}

func TestUndelete(t *testing.T) {
	check(t, "undelete.pml", []search{
		{},
		{defines: "-DFLOOR_OF_TAGS", bug: true},
		{defines: "-DRECLAIM_BY_FENCE", bug: true},
		{defines: "-DFLOOR_ALONE", bug: true},
		{defines: "-DHEARSAY", bug: true},
	})
}
