package admission

import (
	"math"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// plant is a limiter in front of a queue that is served at some rate.
type plant struct {
	limiter  Limiter
	now      time.Duration
	distance time.Duration // added to every answer
	queue    []job
	stuck    []Permit

	answered, refused int
	slowest           time.Duration
}

type job struct {
	Permit
	began time.Duration
}

// run takes rates by the millisecond. Of those offered, stuck are never answered.
func (p *plant) run(d time.Duration, offered, stuck, served int) {
	for end := p.now + d; p.now < end; p.now += time.Millisecond {
		for i := range offered {
			p.offer(i < stuck)
		}
		if p.now%timing.QueuePoll == 0 {
			p.advance()
		}
		for left := served; left > 0 && len(p.queue) > 0 && p.now-p.queue[0].began >= p.distance; left-- {
			p.queue[0].Release(p.now, true)
			p.answered, p.slowest, p.queue = p.answered+1, max(p.slowest, p.now-p.queue[0].Arrived), p.queue[1:]
		}
		for ; len(p.stuck) > 0 && p.now-p.stuck[0].Arrived > 5*time.Second; p.stuck = p.stuck[1:] {
			p.stuck[0].Release(p.now, false)
		}
	}
}

func (p *plant) advance() {
	p.limiter.Expire(p.now)
	for {
		if _, ok := p.limiter.Admissible(p.now); !ok {
			return
		}
		p.limiter.AdmitNext()
	}
}

func (p *plant) offer(stuck bool) {
	op := NewPermit(&p.limiter, 0, p.now)
	then := func(admitted bool) {
		switch {
		case !admitted:
			p.refused++
		case stuck:
			p.stuck = append(p.stuck, op)
		default:
			p.queue = append(p.queue, job{op, p.now})
		}
	}
	if admitted := op.TryAcquire(); admitted || !op.Enqueue(2*timing.MaxWait, then) {
		then(admitted)
	}
}

func TestALimiterStaysOpen(t *testing.T) {
	for name, story := range map[string]func(*plant){
		"from idle to nearly full": func(p *plant) { p.run(5*time.Second, 19, 0, 20) },
		"through stalls at high load": func(p *plant) {
			for range 7 {
				p.run(6100*time.Millisecond, 18, 0, 20)
				p.run(500*time.Millisecond, 18, 0, 0)
			}
		},
		"through a long stall at moderate load": func(p *plant) {
			p.run(3*time.Second, 10, 0, 20)
			p.run(1500*time.Millisecond, 10, 0, 0)
			p.run(3*time.Second, 10, 0, 20)
		},
		"through a stall of over two seconds": func(p *plant) {
			p.run(5*time.Second, 10, 0, 20)
			p.run(2200*time.Millisecond, 10, 0, 0)
			p.run(5*time.Second, 10, 0, 20)
		},
		"while it has a quarter of its speed for four seconds": func(p *plant) {
			p.run(5*time.Second, 10, 0, 20)
			p.run(4*time.Second, 10, 0, 5)
			p.run(5*time.Second, 10, 0, 20)
		},
		"when the way gets much longer": func(p *plant) {
			p.run(3*time.Second, 10, 0, 20)
			p.distance += 500 * time.Millisecond
			p.run(20*time.Second, 10, 0, 20)
		},
		"from idle on a long way": func(p *plant) {
			p.distance = 500 * time.Millisecond
			p.run(10*time.Second, 10, 0, 20)
		},
		"while half of the shards are stuck": func(p *plant) { p.run(20*time.Second, 10, 5, 20) },
	} {
		p := &plant{distance: 120 * time.Millisecond}
		if story(p); p.refused > 0 {
			t.Errorf("%s: %d were refused", name, p.refused)
		}
	}
}

func TestALimiterShedsTheExcessAndOpensAgain(t *testing.T) {
	p := &plant{distance: 120 * time.Millisecond}
	p.run(3*time.Second, 5, 0, 20)
	p.run(6*time.Second, 60, 0, 20)
	if p.slowest > 2500*time.Millisecond {
		t.Errorf("at the onset, one took %v", p.slowest)
	}
	p.answered, p.slowest = 0, 0
	p.run(20*time.Second, 60, 0, 20)
	if p.answered < 19*20_000 || p.slowest > 1500*time.Millisecond {
		t.Errorf("%d of a possible 400,000 were answered, the slowest in %v", p.answered, p.slowest)
	}
	p.run(2*time.Second, 5, 0, 20)
	p.refused, p.slowest = 0, 0
	if p.run(time.Second, 5, 0, 20); p.refused > 0 || p.slowest > p.distance {
		t.Errorf("two seconds later, %d were refused and one took %v", p.refused, p.slowest)
	}
}

// The room that a stall is given must not go to an overload, even one that stalls.
func TestAnOverloadIsNotTakenForAStall(t *testing.T) {
	p := &plant{distance: 120 * time.Millisecond}
	p.run(3*time.Second, 10, 0, 20)
	p.run(time.Second, 10, 0, 0)
	p.run(5*time.Second, 10, 0, 20)
	p.run(500*time.Millisecond, 60, 0, 20)
	p.run(time.Second, 60, 0, 0)
	if len(p.queue) > 30_000 {
		t.Errorf("%d were let in, where 20,000 a second get done", len(p.queue))
	}
}

// A disk that syncs everything at once must not be given more than it does in a second.
func TestBurstsOfAnswersAreNotTakenForAPace(t *testing.T) {
	p := &plant{distance: time.Millisecond}
	p.run(3*time.Second, 10, 0, 20)
	for range 10 {
		p.run(time.Duration(len(p.queue)/2)*time.Millisecond, 10, 0, 0) // 2,000 a second
		p.run(2*time.Millisecond, 10, 0, len(p.queue))
		p.run(20*time.Millisecond, 1000, 0, 0)
	}
	if len(p.queue) > 3000 {
		t.Errorf("%d are under way", len(p.queue))
	}
}

func TestASmallOverloadIsShedEvenly(t *testing.T) {
	p := &plant{distance: 120 * time.Millisecond}
	p.run(3*time.Second, 10, 0, 20)
	shed := false
	for range 600 {
		p.refused = 0
		p.run(100*time.Millisecond, 22, 0, 20)
		if shed = shed || p.refused > 0; p.refused > 2200/2 {
			t.Fatalf("at %v, %d of 2,200 were refused, where the excess is 200", p.now, p.refused)
		}
	}
	if !shed {
		t.Error("nothing was refused")
	}
}

func TestLargeValuesAreRationedOnlyInAnOverload(t *testing.T) {
	const size = 64 << 10
	var l Limiter
	now := time.Second
	queue := func(count, bytes int) {
		for range count {
			NewPermit(&l, bytes, now).Enqueue(time.Minute, func(bool) {})
		}
	}
	want := func(when string, ration int) {
		t.Helper()
		if got := l.Ration(now); got != ration {
			t.Fatalf("%s, the ration is %d, want %d", when, got, ration)
		}
	}
	queue(1000, size)
	want("in a burst", math.MaxInt)

	now += timing.MaxWait
	l.Expire(now)
	want("once the queue has been refused", leastRation)
	queue(1000, 1<<10)
	want("beside small values", leastRation)
	queue(leastRation/size, size)
	for range 3 {
		want("while the queue stays full", 0)
		now += timing.Recent - time.Millisecond
	}

	for l.Queued() > 0 {
		l.AdmitNext()
	}
	want("just after the overload", leastRation)
	now += time.Millisecond
	want("later", math.MaxInt)
}

func TestAThrottledLimiterAdmitsItsRateWhateverCompletes(t *testing.T) {
	var l Limiter
	admitted := func(from time.Duration) (n int) {
		for now := from; now < from+10*time.Second; now += time.Millisecond {
			if p := NewPermit(&l, 0, now); p.TryAcquire() {
				p.Release(now, true)
				n++
			}
		}
		return n
	}
	for i, c := range []struct{ rate, want int }{{100 * opWeight, 1000}, {0, 10 * leastRate / opWeight}} {
		l.Throttle(c.rate)
		if n := admitted(time.Duration(i+1) * time.Minute); n < c.want || n > c.want+c.want/20 {
			t.Errorf("%d calls are admitted in 10 s, want %d", n, c.want)
		}
	}
	if l.Unthrottle(); admitted(time.Hour) != 10000 {
		t.Error("the throttle has outlasted its end")
	}
}
