package admission

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// playTurns has a server with an endless queue take turns, in each of which it has other work, and new calls come. It returns what the last started.
func playTurns(t *Turn, each, other time.Duration, come int, mustBeShort bool) (started int) {
	p := NewPermit(&Limiter{}, 0, 0)
	for range 100 {
		for range come {
			t.Offer(p)
		}
		for started = 0; !t.Spent(); started++ {
			t.Start(p)
		}
		t.Next(other+time.Duration(started)*each, mustBeShort)
	}
	return started
}

func TestOnlyALongTurnThatMustBeShortStartsLess(t *testing.T) {
	const all, least, slow = TickWeight / opWeight, leastTickWeight / opWeight, timing.ShortTurn / 50
	var turn Turn // one server goes through all of them
	for _, c := range []struct {
		name        string
		each, other time.Duration
		come        int
		mustBeShort bool
		from, to    int
	}{
		{"a slow server that refuses nothing", slow, 0, 0, false, all, all},
		{"a slow server", slow, 0, 0, true, 45, 55},
		{"beside other work", slow, timing.ShortTurn / 2, 0, true, 20, 30},
		{"beside too much of it", slow, 2 * timing.ShortTurn, 0, true, least, least},
		{"beside a flood of calls", slow, 2 * timing.ShortTurn, 100 * leastShare, true, 100, 100},
		{"a quick server", slow / 10, 0, 0, true, all, all},
	} {
		if started := playTurns(&turn, c.each, c.other, c.come, c.mustBeShort); started < c.from || started > c.to {
			t.Errorf("%s: a turn starts %d calls, want %d to %d", c.name, started, c.from, c.to)
		}
	}
	if turn.Next(time.Hour, true); turn.withheld > 0 {
		t.Error("a sleep was taken for a long turn")
	}
}
