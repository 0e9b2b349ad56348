package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// TestSalvageWithoutAKeeper ends a storm by destroying all servers but two that have copies, in whatever states
// those are. One of the two drains. If the shard has lost its majority, the other must get all that the leaver had.
func TestSalvageWithoutAKeeper(t *testing.T) {
	t.Parallel()
	marks := Marks{}
	for seed := range 3 * uint64(*recoveries) {
		w := newWorld(seed, nil)
		if w.marks = marks; w.try(w.loseAllButTwo) != nil {
			w = newWorld(seed, t.Output())
			t.Fatalf("seed %d: %v", seed, w.try(w.loseAllButTwo))
		}
	}
	for _, mark := range []string{"a former member keeps an orphan", "a member takes a copy late", "a newcomer takes a copy late", "only the leaver had it"} {
		if marks[mark] == 0 {
			t.Errorf("no seed reached %q", mark)
		}
	}
}

func (w *world) loseAllButTwo() {
	w.mix = drawMix(w.dice)
	w.mix.Shards, w.mix.Objects, w.mix.Storm, w.holdsFormer = 1, maxObjects, w.mix.Storm/2, true
	w.bootstrap()
	w.storm()
	w.mix.liftLimits()
	seated, seatless := w.copiesOf(0)
	two := slices.DeleteFunc(slices.Concat(seatless, seated), func(p *process) bool { return !p.disk.sound() || p.draining })
	if w.Shuffle(len(two), func(i, j int) { two[i], two[j] = two[j], two[i] }); len(two) < 2 {
		return
	}
	leaver, other := two[0].machine, two[1].machine
	for range 20 { // the storm's replacements are still on their way
		for _, m := range slices.Clone(w.machines) {
			if m != leaver && m != other {
				w.remove(m, "is destroyed")
			}
		}
		w.runFor(100 * ms)
	}
	w.holdsFormer, w.grain = false, 50*ms
	w.heal(leaver)
	w.heal(other)
	w.runFor(10 * time.Second)
	if leaver.gone || other.gone || leaver.proc == nil || other.proc == nil {
		return
	}
	if r := leaver.disk.records[0]; r.Since == 0 || r.View.Quorum(func(id quorum.ServerID) bool { return id == leaver.id || id == other.id }) {
		return
	}
	had := leaver.disk.objects
	for _, o := range w.objects {
		w.markIf(other.disk.objects[o.index].Tag.Less(had[o.index].Tag), "only the leaver had it")
	}
	w.drain(leaver)
	w.runFor(30 * time.Second)
	for _, o := range w.objects {
		switch v, has := had[o.index], other.disk.objects[o.index]; {
		case !has.Tag.Less(v.Tag) || !o.collected.Less(v.Tag) || v.Value.Deleted && has.Tag.IsZero():
		case !v.Value.Deleted && !hasSaved(other.disk, v):
			w.failf("%s at %v is on %v alone", o.name, v.Tag, leaver)
		case leaver.gone || handedOn(leaver):
			w.failf("%v calls its data safe, and %v has %s at %v, not %v", leaver, other, o.name, has.Tag, v.Tag)
		}
	}
}

func hasSaved(d *disk, v register.Version) bool {
	for name, o := range d.others {
		if strings.HasPrefix(name, reconfig.LostAndFoundFolder) && o.Tag == v.Tag && bytes.Equal(o.Value.Data, v.Value.Data) {
			return true
		}
	}
	return false
}
