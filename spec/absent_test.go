package spec

import "testing"

func TestAbsent(t *testing.T) {
	check(t, "absent.pml", []search{
		{},
		{defines: "-DNO_FLOOR", bug: true},
		{defines: "-DOLD_BALLOT", bug: true},
	})
}
