package spec

import "testing"

func TestFlush(t *testing.T) {
	check(t, "flush.pml", []search{
		{long: true},
		{defines: "-DNO_PROMISE", bug: true},
		{defines: "-DA_MAJORITY_WILL_DO", bug: true},
		{defines: "-DANY_EPOCH", bug: true, long: true},
		{defines: "-DINCOMPLETE_COPY", bug: true},
		{defines: "-DHEAR_FORMER_MEMBERS", bug: true},
		{defines: "-DCUTOFF_STAYS_BEHIND", bug: true, long: true},
	})
}
