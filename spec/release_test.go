package spec

import "testing"

func TestRelease(t *testing.T) {
	check(t, "release.pml", []search{
		{},
		{defines: "-DUNMARKED", bug: true},
		{defines: "-DWORD_OF_HOME", bug: true},
		{defines: "-DUNSIFTED", bug: true},
		{defines: "-DSIFTED_FOR_EVER", bug: true},
		{defines: "-DDROP_FIRST", bug: true},
	})
}
