package spec

import "testing"

func TestStandIns(t *testing.T) {
	check(t, "standin.pml", []search{
		{defines: "-DSWAPS=1"},
		{long: true},
		{defines: "-DN=5", long: true},
		{defines: "-DSWAPS=1 -DNO_SEAL", bug: true},
		{defines: "-DSTAND_IN_IS_FILLED", bug: true},
		{defines: "-DKEPT_COPY_IS_FILLED", bug: true},
		{defines: "-DSWAPS=1 -DBACKFILL_FROM_ONE", bug: true},
	})
}

func TestHorizon(t *testing.T) {
	check(t, "horizon.pml", []search{
		{},
		{defines: "-DNO_HORIZON", bug: true},
		{defines: "-DNO_OWN_FENCE", bug: true},
		{defines: "-DNO_FENCE_CHECK", bug: true},
		{defines: "-DWARMED_EARLIER", bug: true},
	})
}
