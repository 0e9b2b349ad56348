package spec

import "testing"

func TestDamage(t *testing.T) {
	check(t, "damage.pml", []search{{}, {defines: "-DSKIP_DAMAGED", bug: true}, {defines: "-DFORGET_TAG", bug: true}})
}

func TestUnreadable(t *testing.T) {
	check(t, "unreadable.pml", []search{
		{},
		{defines: "-DTAKES_NOTHING", bug: true},
		{defines: "-DKEEPS_OLD_VALUE", bug: true},
		{defines: "-DDROPS_UNASKED", bug: true},
		{defines: "-DASKS_ONE", bug: true},
	})
}

func TestAmnesia(t *testing.T) {
	check(t, "amnesia.pml", []search{
		{},
		{defines: "-DTRUSTS_VIEW", bug: true},
		{defines: "-DNO_PROMISE", bug: true},
		{defines: "-DNO_SUCCESSOR", bug: true},
		{defines: "-DENDS_WHEN_NAMED", bug: true},
	})
}

func TestTentativeTags(t *testing.T) {
	check(t, "tentative.pml", []search{{}, {defines: "-DVOUCHES", bug: true}, {defines: "-DNO_WITNESS", bug: true}, {defines: "-DOWN_FALLBACK", bug: true}})
}
