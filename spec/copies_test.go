package spec

import "testing"

func TestChangeOfCopies(t *testing.T) {
	check(t, "copies.pml", []search{
		{},
		{defines: "-DNO_PROMISE", bug: true},
		{defines: "-DOWN_PROMISE", bug: true},
	})
}
