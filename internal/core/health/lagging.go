package health

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// lag is a Judge's second verdict, which compares its server with the other regions. A server lags while
//
//	its lateness >= timing.LagLate + 2 × the median lateness in the other regions
//
// and those have room for more work. That costs it no seat. If most of a region lags, its clients leave.
// journal/slow-regions.md has the reasons.
type lag struct {
	lagging           bool
	strikes           int           // verdicts that haven't been forgotten
	changedAt         time.Duration // when one was last reached, lifted or forgotten
	lateAt            time.Duration // when the server was last not prompt
	roomAt            time.Duration // when the other regions last had room
	notBefore         time.Duration // the earliest time for the next verdict
	usualWork         uint64        // a moving mean of Own.Work, while the server is prompt
	cores, usualCores float64       // that it has lately used, and that it uses while it is prompt
	stuck             series        // the most for each round with Own.Stuck
}

const (
	// leastOverload is less Work than any server can do.
	leastOverload = 200
	// A server whose timers are always a little late will now and then be this many times later.
	stallSpread = 4
	// So many rounds in a row with late timers are more than one freeze makes, and need no mean over the window.
	starvedRounds = freezeRounds + 2
)

func (l *lag) probation() time.Duration { return probation[min(l.strikes+1, len(probation)-1)] }

func (l *lag) noteCPU(used, since time.Duration) {
	l.cores += (used.Seconds() - l.cores*since.Seconds()) / max(since, 2*timing.ProbeRound).Seconds()
}

// robbed reports whether the server gets much less CPU than it used to need. An overloaded one gets more.
// Its Work can't show that, since a starved server takes in nearly as many messages, in larger batches.
func (l *lag) robbed() bool { return l.cores < l.usualCores*2/3 }

// reviewLag is part of each Review.
func (j *Judge) reviewLag(now time.Duration) {
	l := &j.lag
	if j.own.Stuck {
		l.stuck.add(timing.MostLate)
	} else {
		l.stuck.add(0)
	}
	far, known := j.abroad()
	if !known || !slices.ContainsFunc(j.targets[:], j.isNear) { // a server that is alone is compared with the other regions anyway
		l.lagging = false
		return
	}
	prompt := timing.SickLate/2 + far.Late*3/2
	if j.clientsWait(judged, now) >= prompt {
		l.lateAt = now
	} else if j.clientsWait(latest, now) < prompt {
		l.usualWork = (l.usualWork*(window-1) + j.own.Work) / window
		l.usualCores += (l.cores - l.usualCores) / window
	}
	if far.hasRoom() {
		l.roomAt = now
	}
	// One that finishes more than the others, and not much less than it used to, is overloaded. Its clients would overload them too.
	if shortOfCPU := j.own.Busy || j.own.Stall >= timing.SickLate; shortOfCPU && !l.robbed() && j.own.Work > max(far.Work, l.usualWork/2, leastOverload) {
		l.notBefore = max(l.notBefore, now+timing.Retry)
	}
	late := min(j.clientsWait(judged, now), j.clientsWait(latest, now))
	if l.robbed() && slices.Min(j.stalls[window-starvedRounds:]) >= timing.SickLate {
		late = max(late, min(j.clientsWait(span{rounds: starvedRounds}, now), j.clientsWait(latest, now)))
		l.lateAt = now
	}
	switch {
	case l.lagging && now-l.roomAt >= timing.SickLasting: // its clients may be the cause
		l.lagging, l.changedAt, l.notBefore = false, now, now+max(timing.Notice, 2*l.probation())
	case l.lagging && now-l.lateAt >= l.probation():
		l.lagging, l.changedAt = false, now
	case l.lagging:
	case late >= timing.LagLate+2*far.Late && l.roomAt == now && now >= l.notBefore && !j.wasAway(now):
		l.lagging, l.changedAt, l.strikes = true, now, min(l.strikes+1, len(probation))
	case l.strikes > 0 && now-l.changedAt >= max(timing.Partition, 4*l.probation()):
		l.strikes, l.changedAt = l.strikes-1, now
	}
	if l.lagging || late >= timing.SickLate+2*far.Late {
		j.worriedUntil = now + window*timing.ProbeRound
	}
}

func (j *Judge) isNear(t target) bool { return t.ID != 0 && t.Region == j.region }

// wasAway reports whether the lateness is that of a cut, in which the server ran and heard nothing.
func (j *Judge) wasAway(now time.Duration) bool {
	return now-j.deafAt < window*timing.ProbeRound && j.stalls.mean(judged) < timing.SickLate
}

// abroad is the median of the latest reports from other regions. They may be old, since a starved server is slow to read them.
func (j *Judge) abroad() (far Report, known bool) {
	var few [MostTargets]Report
	reports := few[:0]
	for _, t := range j.panel() {
		if t.answeredAt != 0 && !j.isNear(t) {
			reports = append(reports, t.report)
		}
	}
	return median(reports, byLateness), len(reports) > 0
}

// clientsWait is the part of the lateness that clients would be spared in another region. Calls get round a disk that is merely slow.
// A slow way out of a home doesn't count either: the home's calls don't take it, unless their clients leave.
func (j *Judge) clientsWait(over span, now time.Duration) time.Duration {
	return max(j.linkLateness(over, now, j.own.Home), j.stalls.mean(over), j.lag.stuck.mean(over))
}

// Stall is how late this server's timers are apt to ring just now.
func (j *Judge) Stall() time.Duration {
	return max(slices.Max(j.stalls[window-lately.rounds:]), stallSpread*j.stalls.mean(judged))
}

// Starved reports whether a server with that Stall is far shorter of CPU than one with the usual.
func Starved(stall, usual time.Duration) bool {
	if plant.Bug == "a starved cluster waits for its dead" {
		usual = 0
	}
	return stall >= timing.SickLate+2*usual
}
