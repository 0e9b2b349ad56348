package spec

import "testing"

func TestEras(t *testing.T) {
	check(t, "eras.pml", []search{
		{},
		{defines: "-DCALLS=3", long: true},
		{defines: "-DNO_ERAS", bug: true},
		{defines: "-DADOPTS", bug: true},
		{defines: "-DNO_CUTOFF", bug: true},
		{defines: "-DUNLEVEL", bug: true},
		{defines: "-DPADS", bug: true},
	})
}
