package room

import (
	"math"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// tenFrames is a watcher of frames 11 to 20, which are due at 0.05 s, 0.15 s and so on.
func tenFrames() *sight {
	return &sight{object: 7, beat: beat{first: -0.95, hz: 10}, duration: 1, view: new(record.View)}
}

func TestASkippedFrameIsAsLateAsTheNextThatIsSeen(t *testing.T) {
	s := tenFrames()
	for _, shown := range []struct {
		number uint32
		at     float64
	}{{5, -0.4}, {11, 0.1}, {18, 0.8}, {17, 0.9}} {
		if err := s.see(frame{object: 7, number: shown.number}.encode(48), shown.at); err != nil {
			t.Fatal(err)
		}
	}
	s.finish()
	v := s.view
	if v.Pairs != 1 || v.Seen != 2 || v.Delay.Total() != 10 || v.Delay.Failed != 2 || v.Freeze.Round(time.Millisecond) != 700*time.Millisecond {
		t.Errorf("%+v, of %d frames", v, v.Delay.Total())
	}
	if slowest := v.Delay.Quantile(0.8); math.Abs(slowest-650) > 7 || !math.IsInf(v.Delay.Quantile(0.9), 1) {
		t.Errorf("frame 12 was %v ms late, or the last two were seen", slowest)
	}
}

func TestWhatAWatchMayNotShow(t *testing.T) {
	damaged := frame{object: 7, number: 13}.encode(48)
	damaged[40]++
	for name, value := range map[string][]byte{
		"a frame that had ended": frame{object: 7, number: 10}.encode(48),
		"another's frame":        frame{object: 8, number: 13}.encode(48),
		"damage":                 damaged,
		"a delete":               nil,
	} {
		s := tenFrames()
		if err := s.see(frame{object: 7, number: 12, after: 10}.encode(48), 0.2); err != nil {
			t.Fatal(err)
		}
		if s.see(value, 0.3) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestAFrameFollowsOnlyThePutsThatHaveEnded(t *testing.T) {
	var open underWay
	first, second := open.begin(0, 5), open.begin(0, 6)
	open.end(second)
	third := open.begin(0, 7)
	open.end(first)
	if fourth := open.begin(0, 8); first.after != 4 || third.after != 4 || fourth.after != 6 {
		t.Errorf("they follow %d, %d and %d", first.after, third.after, fourth.after)
	}
}
