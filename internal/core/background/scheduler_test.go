package background

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

const mb = 1 << 20

// server has a Scheduler, and a clock whose timers run when told to.
type server struct {
	*Scheduler
	now    time.Duration
	timers []timer
	way    Way           // of its endless work
	turn   time.Duration // between two looks at the timers
}

type timer struct {
	at  time.Duration
	run func()
}

func (s *server) Now() time.Duration              { return s.now }
func (s *server) After(d time.Duration, f func()) { s.timers = append(s.timers, timer{s.now + d, f}) }

// newServer has endless work of the given classes.
func newServer(classes ...Class) *server {
	s := &server{turn: time.Millisecond / 2}
	s.Scheduler = New(s, Limits{})
	for _, c := range classes {
		s.keepBusy(c)
	}
	return s
}

func (s *server) keepBusy(c Class) {
	s.Submit(c, func() Work { s.keepBusy(c); return Work{Bytes: mb / 4, Way: s.way} })
}

// rates runs for 10 s, and returns each class's megabytes a second in the second half.
func (s *server) rates(needed float64, feel func() Pressure) (rates [Classes]int64) {
	var before [Classes]Stats
	for began := s.now; s.now < began+10*time.Second; s.now += s.turn {
		if s.now%timing.Adjust == 0 {
			s.Adjust(feel(), Needs{Rates: [Classes]float64{Urgent: needed}})
		}
		if s.now == began+5*time.Second {
			before = s.Stats()
		}
		for due := func(t timer) bool { return t.at <= s.now }; slices.ContainsFunc(s.timers, due); {
			i := slices.IndexFunc(s.timers, due)
			run := s.timers[i].run
			s.timers = slices.Delete(s.timers, i, i+1)
			run()
		}
	}
	for c, after := range s.Stats() {
		rates[c] = (after.Done - before[c].Done + 5*mb/2) / 5 / mb
	}
	return rates
}

func always(p Pressure) func() Pressure { return func() Pressure { return p } }

func TestRates(t *testing.T) {
	for name, c := range map[string]struct {
		classes  []Class
		pressure Pressure
		needed   float64
		want     [Classes]int64
	}{
		"an idle server gives all it may":    {[]Class{Routine}, Pressure{}, 0, [Classes]int64{0, 400}},
		"a busy processor gives the least":   {[]Class{Routine}, Pressure{Busy: 0.9}, 0, [Classes]int64{0, 8}},
		"so do events that wait":             {[]Class{Urgent}, Pressure{Wait: 5 * time.Millisecond}, 0, [Classes]int64{8, 0}},
		"so does a queue for the disk":       {[]Class{Urgent}, Pressure{DiskQueue: 4 * mb}, 0, [Classes]int64{8, 0}},
		"a deadline gets just what it needs": {[]Class{Urgent}, Pressure{Busy: 0.9}, 100 * mb, [Classes]int64{100, 0}},
		"routine work yields, and goes on":   {[]Class{Urgent, Routine}, Pressure{}, 100 * mb, [Classes]int64{400, 4}},
	} {
		if got := newServer(c.classes...).rates(c.needed, always(c.pressure)); got != c.want {
			t.Errorf("%s: %v MB a second, want %v", name, got, c.want)
		}
	}
}

func TestADeadlineGetsItsRateWhenEventsAreFarApart(t *testing.T) {
	s := newServer(Urgent)
	s.turn = 50 * time.Millisecond
	if got := s.rates(100*mb, always(Pressure{Busy: 1})); got[Urgent] != 100 {
		t.Errorf("%d MB a second", got[Urgent])
	}
}

// The network carries 60 MB a second beside the clients' traffic. The server itself is idle.
func TestTheRateFindsWhatClientsTolerate(t *testing.T) {
	s := newServer()
	feel := func() Pressure {
		for range 20 {
			if s.NoteLatency(50 * time.Millisecond); s.Rate(Urgent) > 60*mb {
				s.NoteLatency(80 * time.Millisecond)
			}
		}
		return Pressure{}
	}
	s.rates(0, feel)
	s.keepBusy(Urgent)
	if got := s.rates(0, feel)[Urgent]; got < 45 || got > 60 {
		t.Errorf("%d MB a second", got)
	}
}

// A newcomer has a few calls in each adjustment, and now and then one that is slow, however fast it copies.
func TestADrainIsNotHeldToItsDeadlineByNoise(t *testing.T) {
	s, calls := newServer(), 0
	feel := func() Pressure {
		for range 4 {
			if calls++; calls%9 == 0 {
				s.NoteLatency(120 * time.Millisecond)
			} else {
				s.NoteLatency(45 * time.Millisecond)
			}
		}
		return Pressure{}
	}
	s.rates(0, feel)
	s.keepBusy(Urgent)
	if got := s.rates(3*mb, feel)[Urgent]; got < 100 {
		t.Errorf("%d MB a second", got)
	}
}

// Routine work is slow while urgent work waits. A slice that ran then must not be paid for at that rate to the end.
func TestASliceIsPaidForAtTheRateOfTheMoment(t *testing.T) {
	s := newServer()
	var ranAt time.Duration
	s.Submit(Routine, func() Work { s.Submit(Urgent, func() Work { return Work{} }); return Work{Bytes: 64 * mb} })
	s.Submit(Routine, func() Work { ranAt = s.now; return Work{} })
	s.rates(0, always(Pressure{}))
	if ranAt == 0 || ranAt > 4*time.Second {
		t.Fatalf("the next slice ran at %v, though 64 MB take 2 s at the spare rate", ranAt)
	}
}

func TestNoSliceHoldsUpTheNextUntilItsPullerHasGivenUp(t *testing.T) {
	s := newServer()
	ranAt := time.Hour
	s.Submit(Routine, func() Work { return Work{Bytes: 1000 * mb, Way: Inward} })
	s.Submit(Routine, func() Work { ranAt = s.now; return Work{} })
	if s.rates(0, func() Pressure { return Pressure{Busy: 1} }); ranAt >= timing.PacedPull {
		t.Errorf("the second slice waits for %v", ranAt)
	}
}
