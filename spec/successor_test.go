package spec

import "testing"

func TestSuccessor(t *testing.T) {
	check(t, "successor.pml", []search{
		{},
		{defines: "-DNO_WAIT", bug: true},
		{defines: "-DROUND_WHILE_BEHIND", bug: true},
		{defines: "-DPULL_OUTLASTS", bug: true},
		{defines: "-DRESUME_AFTER_RESTART", bug: true},
		{defines: "-DOLD_DISK_ANSWERS", bug: true},
		{defines: "-DLATE"},
		{defines: "-DLATE -DNEVER_TAKEN", bug: true},
		{defines: "-DLATE -DNO_FENCE", bug: true},
		{defines: "-DLATE -DNO_CUTOFF", bug: true},
		{defines: "-DLATE -DTRUST_FORMER", bug: true},
		{defines: "-DLATE -DTRUST_OLD_TARGET", bug: true},
		{defines: "-DLATE -DTRUST_HEARSAY", bug: true},
		{defines: "-DLATE -DTRUST_WOKEN", bug: true},
	})
}
