package spec

import "testing"

func TestOrphan(t *testing.T) {
	check(t, "orphan.pml", []search{
		{},
		{defines: "-DMERGE_KEEPS_PROBE", bug: true},
		{defines: "-DANSWER_KEEPS_HANDOFF", bug: true},
		{defines: "-DIGNORE_CHANGE", bug: true},
	})
}

func TestSalvage(t *testing.T) {
	check(t, "salvage.pml", []search{{}, {defines: "-DNEWEST_SOURCE", bug: true}, {defines: "-DAGE_ALONE", bug: true},
		{defines: "-DFENCE_WITHOUT_TAG", bug: true}})
}
