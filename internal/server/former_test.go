package server

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh"
)

func TestAServerHasMissedARecoveryUntilItHasSavedWhatThatLeftOut(t *testing.T) {
	var r roll
	r.update(quorum.Set{1, 2})
	missed := func(recoveries uint64, running ...mesh.Member) bool {
		var ids quorum.Set
		for _, m := range append(running, mesh.Member{ID: 1}) {
			ids.Add(m.ID)
		}
		r.noteSaved(running)
		r.update(ids)
		return len(r.noteRecoveries(recoveries, ids.Has)) > 0
	}
	for _, step := range []struct {
		what      string
		got, want bool
	}{
		{"is down during a recovery", missed(3), true},
		{"runs, and is still saving", missed(3, mesh.Member{ID: 2}), true},
		{"is still saving at a second recovery", missed(5, mesh.Member{ID: 2}), true},
		{"has stopped again", missed(5), true},
		{"has heard only of the first", missed(5, mesh.Member{ID: 2, Recoveries: 3}), true},
		{"has saved everything", missed(5, mesh.Member{ID: 2, Recoveries: 5}), false},
		{"has stopped after that", missed(5), false},
	} {
		if step.got != step.want {
			t.Errorf("it %s, and missed is %v", step.what, step.got)
		}
	}
}

func TestAServerThatIsFirstMetAfterARecoveryMayHaveMissedIt(t *testing.T) {
	for said, want := range map[uint64]bool{0: true, 3: false} {
		var r roll
		alone, both := quorum.Set{1}, quorum.Set{1, 2}
		r.update(alone)
		r.noteRecoveries(3, alone.Has)
		r.noteSaved([]mesh.Member{{ID: 2, Recoveries: said}})
		r.update(both)
		r.noteRecoveries(3, both.Has)
		r.update(alone)
		if missed := r.noteRecoveries(3, alone.Has); len(missed) > 0 != want {
			t.Errorf("it has saved for %d recoveries of 3 and stopped, and these have missed one: %v", said, missed)
		}
	}
}

// It may be handed an old orphan, or be started again with another set-aside disk.
func TestAServerThatGainsAnOverruledCopyHasMissedARecoveryAgain(t *testing.T) {
	var r roll
	alone := quorum.Set{1}
	r.update(quorum.Set{1, 2})
	r.noteSaved([]mesh.Member{{ID: 2, Recoveries: 3}})
	r.noteSaved([]mesh.Member{{ID: 2}})
	r.update(alone)
	if len(r.noteRecoveries(3, alone.Has)) == 0 {
		t.Error("it stopped while it had a copy to go through, and is cleared")
	}
}
