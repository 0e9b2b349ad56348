package store

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// modelDisk commits in virtual time, while chunks of a copy are always waiting.
type modelDisk struct {
	share
	sync           func() time.Duration // what a commit takes beside its bytes
	speed, clients float64              // bytes a second
	last           time.Duration
}

// run returns the 90th percentile of a commit's time, and the bytes copied in a second, once it has adapted.
func (d *modelDisk) run(copying bool) (p90 time.Duration, rate float64) {
	const chunk, adapt, measure = 280 << 10, 2 * time.Second, 10 * time.Second
	var times []time.Duration
	for now := time.Duration(0); now < adapt+measure; now += d.last {
		for idle := d.clients == 0; copying && d.admit(chunk, idle); idle = false {
		}
		copied := d.begin(0)
		d.last = d.sync() + time.Duration((float64(copied)+d.clients*d.last.Seconds())/d.speed*float64(time.Second))
		if d.end(copied, d.last); now >= adapt {
			times, rate = append(times, d.last), rate+float64(copied)/measure.Seconds()
		}
	}
	slices.Sort(times)
	return times[len(times)*9/10], rate
}

func steady(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func TestCopiesLengthenACommitByLittleAndStillGetMuchOfTheDisk(t *testing.T) {
	for name, d := range map[string]*modelDisk{
		"a cheap disk":           {sync: steady(time.Millisecond), speed: 125e6, clients: 20e6},
		"one that clients crowd": {sync: steady(time.Millisecond), speed: 125e6, clients: 50e6},
		"a fast one":             {sync: steady(time.Millisecond / 2), speed: 400e6, clients: 50e6},
	} {
		calm, _ := d.run(false)
		p90, rate := d.run(true)
		if spare := d.speed - d.clients; p90 > calm+3*timing.CommitAllowance || rate < spare*2/3 {
			t.Errorf("%s: commits take %v and not %v, and copies get %.0f MB/s of %.0f", name, p90, calm, rate/1e6, spare/1e6)
		}
	}
}

func TestCopiesDoNotCrawlOnADiskThatTurnsSlowOrUneven(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, sync := range map[string]func() time.Duration{
		"slow":   steady(20 * time.Millisecond),
		"uneven": func() time.Duration { return time.Duration(random.ExpFloat64() * float64(10*time.Millisecond)) },
	} {
		for _, clients := range []float64{0, 20e6} {
			d := &modelDisk{sync: steady(time.Millisecond), speed: 125e6, clients: clients}
			d.run(true)
			d.sync = sync
			if _, rate := d.run(true); rate < (d.speed-clients)*2/5 {
				t.Errorf("%s, with %.0f MB/s of clients: copies get %.0f MB/s", name, clients/1e6, rate/1e6)
			}
		}
	}
}

func TestCopiesGiveWayToTheCleaner(t *testing.T) {
	var sh share
	if sh.begin(4 * leastShare); sh.admit(1, false) {
		t.Error("a chunk got in though the cleaner had used the share")
	}
	if !sh.admit(1, true) {
		t.Error("a chunk was refused with no commit to wait for")
	}
}
