package spec

import "testing"

func TestLog(t *testing.T) {
	check(t, "log.pml", []search{
		{},
		{defines: "-DSAME_INDEXES", bug: true},
		{defines: "-DLAZY_SWEEP", bug: true},
		{defines: "-DNO_ID", bug: true},
	})
}
