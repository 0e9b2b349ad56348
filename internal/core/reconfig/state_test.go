package reconfig

import (
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestEveryRoleIsReachedAndCanEnd(t *testing.T) {
	from := func(starts ...Role) []Role {
		reached := starts
		for i := 0; i < len(reached); i++ {
			for _, next := range transitions[reached[i]] {
				if !slices.Contains(reached, next) {
					reached = append(reached, next)
				}
			}
		}
		return reached
	}
	for role := range Role(len(roleNames)) {
		if !slices.Contains(from(roleNone, roleAmnesia), role) || !slices.Contains(from(role), roleNone) {
			t.Errorf("no copy becomes %v, or one that does is kept for ever", role)
		}
	}
}

func TestAnIllegalChangeOfRoleCrashesTheServer(t *testing.T) {
	for name, change := range map[string]func(*stage){
		"a member retires":              (*stage).beginRetiring,
		"a member reclaims":             (*stage).beginReclaiming,
		"the record changes on its own": func(s *stage) { s.record.Since, s.record.Orphan = 0, 1; s.save() },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if text, _ := recover().(string); !strings.HasPrefix(text, "invariant violated: a copy") {
					t.Errorf("it ends with %q", text)
				}
			}()
			change(newStage(1, stable(1, 1, 2, 3), ghost))
		})
	}
}

// A view comes from a peer, so none may trip the check of transitions, whatever role it finds the copy in.
func TestAnyViewSuitsAnyRole(t *testing.T) {
	const self = 1
	with, without := stable(5, self, 2, 3), stable(5, 2, 3, 4)
	replaced := without
	replaced.Current.StandIns = []quorum.StandIn{{ID: 4, For: self}}
	starts := []struct {
		role   Role
		record Record
		then   func(*local)
	}{
		{role: roleNone, record: Record{View: without}},
		{role: roleWarming, record: Record{View: without}, then: (*local).beginWarming},
		{role: roleCandidate, record: Record{View: without, Since: 6, Consent: with.Current.Members}},
		{role: roleCandidate, record: Record{View: without, Since: 6, Consent: with.Current.Members, StandsInFor: 4}},
		{role: roleMember, record: Record{View: with, Since: 1}},
		{role: roleStandIn, record: Record{View: with, Since: 5, StandsInFor: 4}},
		{role: roleVotedOut, record: Record{View: replaced, Since: 1}},
		{role: roleVotedOut, record: Record{View: replaced, Since: 1, StandsInFor: 5}},
		{role: roleReclaiming, record: Record{View: replaced, Since: 1}, then: (*local).beginReclaiming},
		{role: roleReclaiming, record: Record{View: replaced, Since: 1, StandsInFor: 5}, then: (*local).beginReclaiming},
		{role: roleRemoved, record: Record{View: without, Since: 1}},
		{role: roleRemoved, record: Record{View: without, Since: 1, StandsInFor: 5}},
		{role: roleRetiring, record: Record{View: without, Since: 1}, then: (*local).beginRetiring},
		{role: roleRetiring, record: Record{View: without, Since: 1, StandsInFor: 5}, then: (*local).beginRetiring},
		{role: roleOrphan, record: Record{View: without, Orphan: 5}},
		{role: roleAmnesia, record: Amnesia(with)},
	}
	var views []quorum.View
	configs := []quorum.Config{with.Current, without.Current, replaced.Current, stable(5, self).Current}
	for _, current := range configs {
		for _, current.Number = range []uint64{6, 7, 5 + quorum.RecoveryLeap} {
			views = append(views, quorum.View{Current: current})
			for _, next := range configs {
				next.Number = current.Number + 1
				views = append(views, quorum.View{Current: current, Next: next})
			}
		}
	}
	for _, start := range starts {
		for _, view := range views {
			s := &stage{}
			s.Shard = NewShard(self, s, start.record)
			if s.Wake(); start.then != nil {
				start.then(&s.local)
			}
			if s.Role() != start.role {
				t.Fatalf("%+v gives the role %v, not %v", start.record, s.Role(), start.role)
			}
			if s.Learn(view); s.Serves() != (view.Has(self) && s.Record().Since != 0) {
				t.Errorf("in %v, a copy that was %v is %v", view, start.role, s.Role())
			}
		}
	}
}
