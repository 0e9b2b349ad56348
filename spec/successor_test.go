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
	})
}
