package health

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Probe is a small piece of work that takes the same way as a client's value: through both
// servers' event loops, and over their connection for values. It is answered at once.
type Probe struct {
	Seq     uint64
	Large   bool    // it is padded beyond one packet, and so is its answer
	Worried bool    // the sender seems slow, so the receiver should measure itself for comparison
	Answer  *Report // nil in a question
}

// Report is what the server that answers a probe knows of itself.
type Report struct {
	Boot  uint64
	Late  time.Duration // how late its own work is
	Wait  time.Duration // the part of that for its CPU and its link's queue, without outliers
	Least time.Duration // its quickest probe of the asker's region, or zero
	Work  uint64        // messages and calls that it handles in a second
	Busy  bool          // its processors have nothing to spare
}

// hasRoom reports whether the server could take on more work.
func (r Report) hasRoom() bool { return !r.Busy && r.Late < 2*timing.SickLate }

const (
	// MostTargets are probed in a round.
	MostTargets = 9
	// window is how many rounds of probes are judged together.
	window = 16
	// One in outliers of the samples is left out, the worst first, so that one hiccup counts for nothing.
	outliers = 5
	// A link that holds probes up so many times in 64 rounds counts as late by timing.SickLate, however prompt it is between.
	// That is how lost packets look. A run of rounds counts once.
	hiccups = 3
	// A probe is looked at for that after so many rounds.
	settleRounds = 4
	// leastDrift is how long a quickest round trip takes to rise by a millisecond, in case the route has changed.
	leastDrift = time.Minute
)

// series is the latest samples of a lateness, newest last.
type series [window]time.Duration

func (s *series) add(late time.Duration) {
	copy(s[:], s[1:])
	s[window-1] = min(max(late, 0), timing.MostLate)
}

// span says which samples a mean is of.
type span struct {
	rounds  int
	trimmed bool
}

func (s series) mean(over span) time.Duration {
	samples := s[window-over.rounds:]
	if over.trimmed {
		slices.Sort(samples)
		samples = samples[:len(samples)-len(samples)/outliers]
	}
	var sum time.Duration
	for _, late := range samples {
		sum += late
	}
	return sum / time.Duration(len(samples))
}

// Target is a server to probe.
type Target struct {
	ID     quorum.ServerID
	Region string
	Sick   bool // its report still counts, but the time that it takes doesn't

	Strained bool
}

// target is what has come of the probes of one server.
type target struct {
	Target
	probes     [window]probe // newest last
	held       uint64        // a bit for each of the latest rounds, set if the link held its probe up
	least      quickest
	report     Report
	answeredAt time.Duration // zero if it never has
}

type probe struct {
	seq            uint64
	sentAt, doneAt time.Duration
}

// lateness counts a probe that has no answer as soon as it is late.
func (t *target) lateness(least, now time.Duration) (s series) {
	for _, p := range t.probes {
		if p.doneAt != 0 {
			s.add(p.doneAt - p.sentAt - least)
		} else if late := now - p.sentAt - least; p.seq != 0 && late >= timing.SickLate {
			s.add(late)
		}
	}
	return s
}

// lossiness is the lateness that a link's hiccups are worth.
func (t *target) lossiness() time.Duration {
	return time.Duration(bits.OnesCount64(t.held&^(t.held>>1))) * timing.SickLate / hiccups
}

// resent reports whether a probe took so long that a packet was probably sent again. On a long link that takes one more round trip.
func resent(took, least time.Duration) bool {
	if least < timing.SickLate/2 {
		return took >= least+timing.Hiccup
	}
	return took >= least+min(least*3/4, timing.Hiccup)
}

func (t *target) forgetProbes() { t.probes, t.held = [window]probe{}, 0 }

// quickest is the least time that a probe has taken.
type quickest struct{ took, at time.Duration }

func (q quickest) value(now time.Duration) time.Duration {
	if q.at == 0 {
		return 0
	}
	return q.took + (now-q.at)/(leastDrift/time.Millisecond)
}

func (q quickest) with(took, now time.Duration) quickest {
	if q.at == 0 || took < q.value(now) {
		return quickest{max(took, 1), now}
	}
	return q
}

// panel lists the targets of the latest round.
func (j *Judge) panel() []target { return j.targets[:j.asked] }

// least is the quickest that a probe of a region has been, or zero.
func (j *Judge) least(region string, now time.Duration) time.Duration {
	var least quickest
	for i := range j.targets {
		if t := &j.targets[i]; t.Region == region && t.least.at != 0 {
			least = least.with(t.least.value(now), now)
		}
	}
	return least.took
}

// Ask begins a round, and returns the probe to send to each of the targets, which are MostTargets at most.
func (j *Judge) Ask(targets []Target, now time.Duration) Probe {
	j.seq++
	j.asked = len(targets)
	steady := slices.Max(j.stalls[window-settleRounds:]) < timing.SickLate && !j.floods() // or the link was not at fault
	// Earlier targets keep the places that are left. If gossip has dropped them, it may be this server that was away.
	for i, given := range targets {
		at := slices.IndexFunc(j.targets[:], func(t target) bool { return t.ID == given.ID })
		if at < 0 {
			at = len(j.targets) - 1
			for at > i && slices.ContainsFunc(targets, func(t Target) bool { return t.ID == j.targets[at].ID }) {
				at--
			}
			j.targets[at] = target{}
		}
		t := j.targets[at]
		if now-t.probes[window-1].sentAt > timing.Partition {
			t.forgetProbes()
		}
		t.held <<= 1
		if p := t.probes[window-settleRounds]; p.seq != 0 && steady && resent(cmp.Or(p.doneAt, now)-p.sentAt, t.least.value(now)) {
			t.held |= 1
		}
		copy(t.probes[:], t.probes[1:])
		t.Target, t.probes[window-1] = given, probe{seq: j.seq, sentAt: now}
		copy(j.targets[i+1:], j.targets[i:at])
		j.targets[i] = t
	}
	if len(targets) < leastTargets {
		j.unansweredSince = 0
	} else if j.unansweredSince == 0 {
		j.unansweredSince = now
	}
	p := Probe{Seq: j.seq, Worried: now < j.worriedUntil}
	if p.Large = p.Worried || now-j.paddedAt >= timing.Retry; p.Large {
		j.paddedAt = now
	}
	return p
}

// floods reports whether the server's own copying may be what holds its probes up.
func (j *Judge) floods() bool {
	return j.own.Copying && j.copyRate >= leastCopyRate && plant.Bug != "copying is taken for lost packets"
}

// Answered takes the answer to a probe.
func (j *Judge) Answered(from quorum.ServerID, seq uint64, r Report, now time.Duration) {
	at := slices.IndexFunc(j.targets[:], func(t target) bool { return t.ID == from })
	if at < 0 || seq == 0 {
		return
	}
	t := &j.targets[at]
	least := t.least
	if r.Least > 0 { // so a link that has been slow from the start is compared with its neighbours'
		least = least.with(r.Least, now)
	}
	if i := slices.IndexFunc(t.probes[:], func(p probe) bool { return p.seq == seq }); i >= 0 {
		t.probes[i].doneAt, least = now, least.with(now-t.probes[i].sentAt, now)
	}
	if t.answeredAt == 0 || t.report.Boot != r.Boot {
		t.forgetProbes() // they have waited for a connection, or for a restart
	}
	t.report, t.answeredAt, t.least, j.unansweredSince = r, now, least, 0
}

// Report is the answer to a probe from a server of that region. The caller adds Boot.
func (j *Judge) Report(region string, now time.Duration) Report {
	return Report{Late: j.reported, Wait: j.waited, Least: j.least(region, now), Work: j.own.Work, Busy: j.own.Busy}
}

func (j *Judge) linkLateness(over span, now time.Duration, onlyNear bool) time.Duration {
	late, lossy := j.linkDelays(over, now, onlyNear)
	return max(late, lossy)
}

// linkDelays returns how late the probes of the median target are. Of two it takes the
// prompter, so it is high only if most targets are slow to answer this server.
// Hiccups are too few for a median, so they are pooled, but for those of the worst link.
func (j *Judge) linkDelays(over span, now time.Duration, onlyNear bool) (late, lossy time.Duration) {
	var each []time.Duration
	var lossiest time.Duration
	for _, t := range j.panel() {
		if least := j.least(t.Region, now); t.answeredAt != 0 && least != 0 && !t.Sick && (!onlyNear || j.isNear(t)) {
			each = append(each, t.lateness(least, now).mean(over))
			lossy, lossiest = lossy+t.lossiness(), max(lossiest, t.lossiness())
		}
	}
	if len(each) < leastTargets {
		return 0, 0
	}
	slices.Sort(each)
	if plant.Bug == "one slow peer condemns a server" {
		each[(len(each)-1)/2] = slices.Max(each)
	}
	return each[(len(each)-1)/2], (lossy - lossiest) / time.Duration(len(each)-1)
}
