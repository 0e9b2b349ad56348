package spec

import "testing"

func TestForget(t *testing.T) {
	check(t, "forget.pml", []search{
		{},
		{defines: "-DCOPIES=5", long: true},
		{defines: "-DSILENCE", bug: true},
		{defines: "-DCOPIES=5 -DKEEPS_PULLS", bug: true, long: true},
		{defines: "-DCOPIES=5 -DPROCESS_LIVES", bug: true, long: true},
		{defines: "-DSEPARATELY", bug: true},
	})
}

func TestExcuse(t *testing.T) {
	check(t, "excuse.pml", []search{
		{},
		{defines: "-DANY_VIEW", bug: true},
		{defines: "-DPARTIAL_CENSUS", bug: true},
	})
}
