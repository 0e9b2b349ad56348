package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// drainPace tells whether a newcomer is copying fast enough to keep a drain's notice. The scheduler only
// allows a rate. A server that is short of CPU reaches it only if it starts fewer of its clients' calls.
type drainPace struct {
	at     time.Duration
	done   int64   // the cost of all urgent work by then
	rate   float64 // lately
	behind bool

	workedAt time.Duration // when done last rose
}

// note takes the cost of all urgent work so far, and the rate that would just keep the notice.
func (p *drainPace) note(now time.Duration, done int64, needed float64) {
	if done > p.done {
		p.workedAt = now
	}
	elapsed := now - p.at
	p.rate += min(1, float64(elapsed)/float64(timing.Gossip)) * (float64(done-p.done)/elapsed.Seconds() - p.rate)
	p.at, p.done, p.behind = now, done, p.rate < needed
}

// lastChanceRate ends the drains' moves by the time that their leavers give up half-made copies (resignsLate).
// It leaves out a drain's first seconds, in which the pace is not yet known.
func (d *deadlines) lastChanceRate(moves []intent) (rate float64) {
	last := d.notice - keptForStandIns(d.notice)/2
	for _, m := range moves {
		if age := d.members.notLiveFor(m.Out); d.members.Draining(m.Out) && age > last/5 {
			rate += float64(d.background.Cost(background.Work{Bytes: d.costLeft(m), Handovers: 1})) / max(last-age, timing.Overdue).Seconds()
		}
	}
	return rate
}
