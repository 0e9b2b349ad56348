package room

import (
	"fmt"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// A sight is one watcher's account of one object.
type sight struct {
	object   uint32
	beat     beat
	duration float64 // of the measured time
	view     *record.View

	newest  uint32  // frame that it has seen
	passed  uint32  // no frame up to this one may be seen again
	shownAt float64 // when newest came, if that was in the measured time
}

// see accounts for a value, and fails if a watch may not show it.
func (s *sight) see(value []byte, now float64) error {
	f, whole := decode(value)
	switch {
	case !whole || f.object != s.object:
		return fmt.Errorf("%d bytes that nobody wrote to it", len(value))
	case f.number <= s.passed:
		return fmt.Errorf("frame %d after a frame that followed %d", f.number, s.passed)
	}
	s.passed = max(s.passed, f.after)
	if f.number <= s.newest {
		return nil
	}
	for n := max(s.newest+1, s.beat.from(0)); n <= f.number && n < s.beat.from(s.duration); n++ {
		s.view.Delay.Add(workload.Seconds(now - s.beat.due(n)))
	}
	if s.newest = f.number; now >= 0 && now < s.duration {
		s.view.Seen++
	}
	s.noteFreeze(now)
	return nil
}

func (s *sight) noteFreeze(now float64) {
	now = min(max(now, 0), s.duration)
	s.view.Freeze, s.shownAt = max(s.view.Freeze, workload.Seconds(now-s.shownAt)), now
}

// missing counts the frames of the measured time that it has not caught up with.
func (s *sight) missing() int64 {
	return max(int64(s.beat.from(s.duration))-int64(max(s.newest+1, s.beat.from(0))), 0)
}

func (s *sight) finish() {
	s.view.Pairs++
	s.view.Delay.Failed += s.missing()
	s.noteFreeze(s.duration)
}
