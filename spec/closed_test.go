package spec

import "testing"

func TestClosedPlaces(t *testing.T) {
	check(t, "closed.pml", []search{
		{},
		{defines: "-DOWN_COPY", bug: true},
		{defines: "-DNO_WAIT", bug: true},
		{defines: "-DKEEPS_PROBE", bug: true},
	})
}
