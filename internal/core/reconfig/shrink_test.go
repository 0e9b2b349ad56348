package reconfig

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// rereadStage is a stage that keeps its record, and reads only when it is told to.
type rereadStage struct {
	*stage
	saved   Record
	damaged bool
	paced   []func() background.Work
}

func (r *rereadStage) SaveRecord(rec Record)         { r.saved = rec }
func (r *rereadStage) Pace(f func() background.Work) { r.paced = append(r.paced, f) }

func (r *rereadStage) LoadMany(_ []string, done func([]register.Version)) {
	done([]register.Version{{Tag: ghost.Tag, Value: register.Value{Damaged: r.damaged}}})
}

func (r *rereadStage) restart() {
	r.stage, r.paced = &stage{}, nil
	r.Shard = NewShard(1, r, r.saved)
	r.Copy().Keep("k", ghost)
	r.runFor(0)
	r.Copy().Evict("k") // or it is repaired from memory
	r.Wake()
}

// holdsLeaver reads if it is asked to, and reports whether a leaver is then told to keep its copy.
func (r *rereadStage) holdsLeaver(read bool) bool {
	for ; read && len(r.paced) > 0; r.paced = r.paced[1:] {
		r.paced[0]()
	}
	r.hear(4, &CheckView{})
	m := last[*IsInstalled](r.told)
	return m.NeedsMore || len(m.Damaged) > 0
}

// A restart forgets the damage that the reading has found, so the duty must last until the repair.
func TestTheDutyToRereadLastsUntilNoDamageIsLeft(t *testing.T) {
	r := &rereadStage{saved: Record{View: stable(1, 1, 2, 3, 4), Since: 1}, damaged: true}
	r.restart()
	r.Learn(stable(2, 1, 2, 3))
	for config := uint64(3); config < 6; config++ {
		if !r.holdsLeaver(false) || !r.holdsLeaver(true) {
			t.Fatalf("before configuration %d, a leaver may drop the only readable value", config)
		}
		r.Learn(stable(config, 1, 2, 3))
		r.restart()
	}
	if r.damaged = false; r.holdsLeaver(true) {
		t.Error("a sound copy holds a leaver back")
	}
	if r.restart(); r.holdsLeaver(false) {
		t.Error("a sound copy is read again")
	}
}
