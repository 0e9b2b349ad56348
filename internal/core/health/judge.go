package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Judge decides whether its own server is sick: alive, but much slower than its like.
//
// The server probes a few peers in every region. Its lateness is how much longer than the quickest
// ever those exchanges take, plus the time of its syncs. Each answer brings the peer's own lateness.
// The rule is that a server is sick while
//
//	its lateness >= timing.SickLate + 2 × the median lateness of the others in its region
//
// A server that is alone in its region is compared with the other regions. So nobody is sick when a
// whole region is slow, and a slow peer condemns nobody, since the median target is still prompt.
//
// A verdict is lifted once the server has been prompt for a while, which is longer after each relapse.
// No promise depends on it. journal/sick-servers.md has the reasons.
type Judge struct {
	region  string
	targets [MostTargets + 3]target // those that were probed last come first
	asked   int                     // the first so many were probed in the latest round

	seq             uint64
	paddedAt        time.Duration
	unansweredSince time.Duration // when the first round went out that followed the latest answer
	worriedUntil    time.Duration

	own          Own
	stalls, disk series
	copyRate     float64 // bytes a second, over the last seconds
	reported     time.Duration
	waited       time.Duration // as in Report.Wait
	deafAt       time.Duration // the latest round in which no peer had been heard
	reviewedAt   time.Duration
	hungUntil    time.Duration

	verdict Sickness
	cut     bool          // as in Sickness
	told    bool          // the verdict is worth acting on
	froze   bool          // the server has been short of CPU even without its clients
	sickAt  time.Duration // when it was reached
	causeAt time.Duration // when its cause was last seen
	lateAt  time.Duration // when the server was last not prompt
	lateFor time.Duration // in all, while its peers could be heard
	strikes int           // verdicts that haven't been forgotten
	clearAt time.Duration // when one was last lifted or forgotten

	lag    lag
	strain strain
}

// Own is what a server has seen of itself since the last round.
type Own struct {
	Stall   time.Duration // how late its timers have rung, at worst
	Sync    time.Duration // its latest fsync, or zero if there was none
	Heard   bool          // a peer has lately sent it something, however small
	Copying bool          // it is taking shards in, which may fill its link or its disk
	Copied  uint64        // bytes of copies that have crossed its link, ever
	CPU     time.Duration // that its process has used, ever; zero if unknown
	Stuck   bool          // its syncs take so long that even reads wait for them
	Home    bool          // its region is some space's home
	Work    uint64        // as in Report
	Busy    bool          // likewise

	Relievable bool // it has a crowd of clients, and enough neighbours to take them
}

const (
	// leastTargets are needed to tell which end of a link is at fault.
	leastTargets = 2
	// A freeze counts as so many rounds at most. One alone is then an outlier, and a second is not.
	freezeRounds = window / outliers
	// leastCopyRate is under the bytes a second to which copying yields. A link that is late with so little is too thin for clients.
	leastCopyRate = 512 << 10
	// lastingStrikes is the least that a server has once it has asked to lose its seats.
	lastingStrikes = 3
)

// probation is how long a server must be prompt before its nth verdict is lifted.
var probation = [...]time.Duration{
	0, timing.Retry, 4 * timing.Stall, timing.Notice, 2 * timing.Notice, 4 * timing.Notice, 8 * timing.Notice, 20 * timing.Notice,
}

var (
	latest = span{rounds: 2}
	lately = span{rounds: 4}
	// A server judges itself without its outliers, and reports with them. When all slow down
	// together, the reports therefore rise first.
	judged, told = span{window, true}, span{window, false}
)

// NewJudge returns the judge of a server in that region.
func NewJudge(region string) *Judge {
	return &Judge{region: region}
}

// Verdict is what the server should say of itself.
func (j *Judge) Verdict() Sickness {
	v := Sickness{Cut: j.cut, Hung: j.reviewedAt < j.hungUntil, Lagging: j.lag.lagging, Strained: j.strain.strained}
	if j.told {
		v.Cause, v.Lasting = j.verdict.Cause, j.verdict.Lasting
	} else if j.cut { // It may be the others that have died, so this is not held against the server afterwards.
		v.Cause = NoLink
	}
	return v
}

// Worried reports whether the server has lately seemed slow. It should then
// probe at the full rate, and test its disk even if it has nothing to write.
func (j *Judge) Worried(now time.Duration) bool { return now < j.worriedUntil }

// Review ends a round.
func (j *Judge) Review(own Own, now time.Duration) {
	elapsed := min(now-j.reviewedAt, timing.Stall)
	if since := now - j.reviewedAt; since > 0 {
		j.copyRate += (float64(own.Copied-j.own.Copied) - j.copyRate*since.Seconds()) / max(since, window/2*timing.ProbeRound).Seconds()
		j.lag.noteCPU(own.CPU-j.own.CPU, since)
	}
	if j.own = own; !own.Heard {
		j.deafAt = now
	}
	for range min(1+int(own.Stall/timing.ProbeRound), freezeRounds) {
		j.stalls.add(own.Stall)
	}
	if plant.Bug == "a slow disk is not counted" {
		own.Sync = 0
	}
	j.disk.add(own.Sync)
	if j.unansweredSince != 0 {
		j.unansweredSince = min(j.unansweredSince+own.Stall, now) // the answers may be waiting unread
	}
	j.reported, j.waited = j.lateness(told, now), j.wait(judged, now)

	j.cut = j.unanswered(now) >= timing.ProbesLost && !(own.Heard && own.Busy)
	like, fresh := j.yardstick(now, byLateness)
	j.reviewedAt = now
	cause, prompt := j.examine(like, fresh, now)
	if !prompt {
		j.lateAt = now
	}
	stillLate := j.cut || j.freezes(now) || j.lateness(latest, now) >= timing.SickLate+2*like.Late
	if cause != Well {
		j.convict(cause, stillLate, now)
		// The rest of the region must have room for this server's work, and not just for a moment.
		if own.Heard && like.hasRoom() {
			j.lateFor += elapsed
		}
		if (j.lateFor >= timing.SickLasting || plant.Bug == "a moment's sickness evicts") && like.hasRoom() && !j.verdict.Lasting {
			j.verdict.Lasting, j.strikes = true, max(j.strikes, lastingStrikes)
		}
	} else if prompt {
		j.acquit(now)
	}
	// A freeze lengthens a sync too. A disk that is known to be at fault gets less benefit of the doubt.
	if sync := own.Sync - own.Stall; sync >= timing.HungSync || sync > timing.MostLate && j.verdict.Cause == SlowDisk {
		j.hungUntil = now + 2*timing.HungSync // by when the next has been tried
	}
	if stillLate || j.verdict.Sick() || j.strain.strained || now < j.hungUntil || j.unanswered(now) >= timing.Retry {
		j.worriedUntil = now + window*timing.ProbeRound
	}
	if plant.Bug != "a slow region keeps its clients" {
		j.reviewLag(now)
	}
	j.reviewStrain(now)
}

func (j *Judge) lateness(over span, now time.Duration) time.Duration {
	return max(j.linkLateness(over, now, false), j.stalls.mean(over)) + j.disk.mean(over)
}

func (j *Judge) unanswered(now time.Duration) time.Duration {
	return now - cmp.Or(j.unansweredSince, now)
}

// yardstick is the median report of the others in the region, or of all if the region has no other
// that answers. Of two it takes the later. It is not fresh while the answers are held up.
// Those that have been spared work may only raise it, or the rest would be blamed for doing that work.
func (j *Judge) yardstick(now time.Duration, by measure) (like Report, fresh bool) {
	isNeighbour := func(t target) bool {
		return t.Region == j.region && (t.answeredAt == 0 || now-t.answeredAt < timing.Gossip)
	}
	alone := !slices.ContainsFunc(j.panel(), isNeighbour)
	var room [2][MostTargets]Report
	all, working := room[0][:0], room[1][:0]
	for _, t := range j.panel() {
		if t.answeredAt != 0 && now-t.answeredAt < timing.Gossip && (alone || isNeighbour(t)) {
			all, fresh = append(all, t.report), fresh || t.answeredAt >= min(j.reviewedAt, now-timing.ProbeFresh)
			if !t.Sick && !t.Strained || plant.Bug == "busy servers are compared with idle ones" {
				working = append(working, t.report)
			}
		}
	}
	like = median(all, by)
	if busy := median(working, by); by(busy) > by(like) {
		like = busy
	}
	return like, fresh
}

type measure func(Report) time.Duration

func byLateness(r Report) time.Duration { return r.Late }
func byWait(r Report) time.Duration     { return r.Wait }

// median sorts the reports. It is the zero Report if there are none.
func median(reports []Report, by measure) Report {
	if len(reports) == 0 {
		return Report{}
	}
	slices.SortStableFunc(reports, func(a, b Report) int { return cmp.Compare(by(a), by(b)) })
	return reports[len(reports)/2]
}

// examine applies the rule. Between late and prompt there is a gap, in which a verdict stays as it is.
func (j *Judge) examine(like Report, fresh bool, now time.Duration) (late Cause, prompt bool) {
	switch {
	case j.asked < leastTargets:
		return Well, true
	case j.cut && now-j.deafAt >= timing.Resend: // as a cut heals, small messages come a little before the answers
		return LargePackets, false
	case j.cut || !fresh:
		return Well, false
	case j.freezes(now):
		return SlowCPU, false
	}
	over := judged
	if j.verdict.Sick() && j.strikes == 1 {
		over = lately // a single outage is soon forgiven
	}
	lateness := j.lateness(over, now)
	limit := timing.SickLate + 2*like.Late
	if plant.Bug == "a server is not compared with its region" {
		limit = timing.SickLate
	}
	if lateness < limit || j.overworked(like, now) {
		return Well, lateness < timing.SickLate/2+like.Late*3/2
	}
	switch stalls := j.stalls.mean(over); {
	case stalls >= max(lateness/8, timing.SickLate/2) || j.own.Busy:
		return SlowCPU, false
	case j.disk.mean(over) >= lateness/2:
		return SlowDisk, false
	}
	return SlowLink, false
}

// overworked reports whether the server's own work explains its lateness. Whoever took that work over would be as late.
func (j *Judge) overworked(like Report, now time.Duration) bool {
	// Copying explains no outage. A server that flaps is copying after each, as it gets its seats back.
	if j.own.Copying && !j.verdict.Sick() && now-j.deafAt >= window*timing.ProbeRound && !j.trickles() {
		return true
	}
	return j.own.Busy && (j.own.Work > like.Work || like.Busy && j.own.Work > like.Work/2)
}

// trickles reports whether the lateness is all the link's, though that carries hardly any copies. Such a link keeps its server copying for long.
func (j *Judge) trickles() bool {
	return j.copyRate < leastCopyRate && j.stalls.mean(judged)+j.disk.mean(judged) < timing.SickLate/2
}

func (j *Judge) convict(cause Cause, stillLate bool, now time.Duration) {
	if !j.verdict.Sick() {
		j.sickAt, j.strikes = now, min(j.strikes+1, len(probation)-1)
	}
	j.froze = j.froze || cause == SlowCPU && j.relieved(now)
	if !stillLate && j.strikes > 1 {
		cause = Flapping
	}
	// The signs of one fault vary, and each change of the cause is news for every server.
	if !j.told || cause == j.verdict.Cause || stillLate && now-j.causeAt >= timing.Report {
		j.verdict.Cause, j.causeAt = cause, now
	}
	// A first outage is often over by the time that it can be judged. Nobody need hear of that one.
	j.told = j.told || j.strikes > 1 || j.cut || stillLate && (cause != SlowLink || now-j.sickAt >= timing.Resend)
}

// acquit is for a round in which the server was prompt.
func (j *Judge) acquit(now time.Duration) {
	wait := probation[j.strikes]
	if j.froze {
		wait = max(wait, probation[2]) // freezes come at random, so a second without one proves nothing
	}
	if plant.Bug == "the probation doesn't grow" {
		wait = min(wait, probation[lastingStrikes])
	}
	switch {
	case j.verdict.Sick() && now-j.lateAt >= wait:
		j.verdict, j.told, j.froze, j.clearAt = Sickness{}, false, false, now
		if j.lateness(lately, now) >= timing.SickLate && plant.Bug != "slow neighbours take turns at being sick" {
			return // its like have become as slow, and must go on hearing that it is, or they would take turns at being sick
		}
		j.stalls, j.disk = series{}, series{}
		for i := range j.targets {
			j.targets[i].forgetProbes()
		}
	case !j.verdict.Sick() && j.strikes > 0 && now-j.clearAt >= max(timing.Partition, 2*probation[j.strikes]):
		j.strikes, j.lateFor, j.clearAt = j.strikes-1, 0, now
	}
}
