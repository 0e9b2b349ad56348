package health

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// strain is a Judge's mildest verdict. A server with a crowd of clients is strained once
//
//	its wait >= timing.StrainLate + 2 × the median wait of the others in its region
//
// It then sends the clients to its neighbours, and goes on serving its shards. That about halves its work, and costs
// no detour and no copying. So it comes long before sickness, and lasts longer: without its clients, the server
// can't tell whether it could serve them. But an overloaded region needs all its servers.
// journal/starved-servers.md has the measurements.
type strain struct {
	strained  bool
	copying   bool          // it was taking shards in then, which is not held against it
	strikes   int           // verdicts that haven't been forgotten
	changedAt time.Duration // when one was last reached, lifted or forgotten
	lateAt    time.Duration // when the server was last not prompt
	sparedAt  time.Duration // when its neighbours last did well enough without it
}

// Neighbours that wait for longer can take no more clients. At twice that, they give them back.
const mostWait = 2 * timing.StrainLate

func (s *strain) probation() time.Duration {
	if s.copying {
		return timing.Stall
	}
	return probation[min(lastingStrikes-1+s.strikes, len(probation)-1)]
}

// wait is the part of the lateness that less work would shorten.
func (j *Judge) wait(over span, now time.Duration) time.Duration {
	link, _ := j.linkDelays(over, now, false)
	return max(link, j.stalls.mean(over))
}

// reviewStrain is part of each Review.
func (j *Judge) reviewStrain(now time.Duration) {
	s := &j.strain
	like, fresh := j.yardstick(now, byWait)
	late := j.waited >= timing.StrainLate+2*like.Wait
	if like.Wait < 2*mostWait+j.waited || j.verdict.Sick() || plant.Bug == "a strained server idles beside overloaded ones" {
		s.sparedAt = now
	}
	room := like.hasRoom() && (like.Wait < mostWait || plant.Bug == "clients are sent to servers that have queues")
	switch {
	case s.strained && (now-s.sparedAt >= timing.Retry || now-s.lateAt >= s.probation()):
		s.strained, s.copying, s.changedAt = false, false, now
	case s.strained && (late || s.copying && j.own.Copying):
		s.lateAt = now
	case s.strained && plant.Bug == "clients return as soon as a server is prompt without them":
		s.strained = false
	case s.strained:
	case late && fresh && j.own.Relievable && !j.wasAway(now) && (room || j.verdict.Sick()):
		if s.strained, s.copying, s.changedAt, s.lateAt = true, j.own.Copying, now, now; !s.copying {
			s.strikes = min(s.strikes+1, len(probation))
		}
	case s.strikes > 0 && now-s.changedAt >= max(timing.Partition, 2*s.probation()):
		s.strikes, s.changedAt = s.strikes-1, now
	}
}

// relieved reports whether the clients left before the rounds that are judged began.
func (j *Judge) relieved(now time.Duration) bool {
	return j.strain.strained && now-j.strain.changedAt >= timing.Stall+window*timing.ProbeRound
}

// freezes reports whether the server is late even without its clients, so that its work can't be the cause.
// Its timers' mean then understates what calls meet, since most of them ring between two freezes.
func (j *Judge) freezes(now time.Duration) bool {
	like, _ := j.yardstick(now, byWait)
	return j.relieved(now) && !j.own.Copying && j.stalls.mean(judged) >= 2*timing.StrainLate+2*like.Wait &&
		plant.Bug != "a server that freezes keeps its calls"
}
