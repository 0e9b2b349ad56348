package spec

import "testing"

func TestRivals(t *testing.T) {
	check(t, "rivals.pml", []search{
		{},
		{defines: "-DBY_NUMBER", bug: true},
		{defines: "-DNO_FLOOR", bug: true},
		{defines: "-DNO_REGREET", bug: true},
		{defines: "-DNO_HALT", bug: true},
	})
}
