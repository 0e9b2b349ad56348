package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Each name is a place of its own, so each delete needs a ballot. That makes two round trips, or longer than the test takes between two counts.
func TestExpiriesInSequencedPlacesAreBounded(t *testing.T) {
	const objects, mostAtOnce = 3000, 3 * 256
	m := plain
	m.Spaces = []space.Space{{Name: "s0", Shards: 16, Transactions: true}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		p, written := s.listener(1), 0
		due := p.Time() + 4e6
		for i := range objects {
			put := node.Request{Op: node.Write, Name: space.Qualify("s0", fmt.Sprint("n", i)), Value: counterValue(1), Timeout: 5 * time.Second}
			put.Attempt.TTL, put.Attempt.ExpiresBy = time.Hour, due
			p.run(func() { p.do(put, func(node.Reply) { written++ }) })
			s.runFor(ms)
		}
		s.awaitDone(callLimit, "the puts", func() bool { return written == objects })
		for _, from := range s.machines {
			for _, to := range s.machines {
				from.route(to.id).calm = 60 * ms
			}
		}
		for gone := 0; gone < objects; s.runFor(200 * ms) {
			before := gone
			gone = 0
			for i := range objects {
				if p.disk.others[fmt.Sprint("n", i)].Value.Deleted {
					gone++
				}
			}
			if gone-before > mostAtOnce || p.Time() > due+10e6 {
				s.failf("%d objects have gone, %d of them at once", gone, gone-before)
			}
		}
	})
}

// putDueTogether puts objects into the space s0, which all fall due at the same time. It returns a little before that.
func (s scene) putDueTogether(p *process, prefix string, objects int) (names []string, due uint64) {
	due = p.Time() + 5e6
	for i := range objects {
		names = append(names, fmt.Sprint(prefix, i))
		put := node.Request{Op: node.Write, Name: space.Qualify("s0", names[i]), Value: counterValue(1), Timeout: time.Second}
		put.Attempt.TTL, put.Attempt.ExpiresBy = time.Hour, due
		p.run(func() { p.do(put, func(r node.Reply) { s.require(r.Status == register.OK, "a put has failed") }) })
		s.runFor(ms)
	}
	s.runFor(time.Duration(due-p.Time())*time.Microsecond - 10*ms)
	return names, due
}

func TestExpiriesInSequencedPlacesYieldOnBusyServers(t *testing.T) {
	m := plain
	m.Spaces = []space.Space{{Name: "s0", Shards: 4, Transactions: true}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		p := s.listener(1)
		names, due := s.putDueTogether(p, "n", 1000)
		for _, q := range s.running() {
			q.busyUntil = s.now + time.Minute
		}
		for gone := 0; gone < len(names); s.runFor(ms) {
			begun := 0
			gone = 0
			for _, name := range names {
				if p.disk.others[name].Value.Deleted {
					gone++
				} else if p.disk.others[update.PlaceProposals+name].Tag.RMW > due {
					begun++
				}
			}
			if begun > 3*24 || p.Time() > due+10e6 {
				s.failf("%d objects have gone, and %d more are going", gone, begun)
			}
		}
	})
}

func TestASnapshotOrAListingExpiresManyObjectsInOneCommit(t *testing.T) {
	m := plain
	m.Spaces = []space.Space{{Name: "s0", Shards: 1, Transactions: true}}
	name := space.Qualify("s0", room)
	for _, req := range []node.Request{{Op: node.SnapshotPage, Name: name}, {Op: node.Scan, Name: name, Limit: 1000}} {
		playWith(t, m, func(s scene) {
			s.createSpaces()
			p, ended := s.listener(1), false
			names, _ := s.putDueTogether(p, room, 1000)
			s.calmSync = 20 * ms
			s.runFor(11 * ms)
			req.Timeout = callLimit
			p.run(func() {
				p.do(req, func(r node.Reply) {
					ended = true
					s.require(r.Status == register.OK && len(r.Names)+len(update.DecodeObjects(r.Version.Value)) == 0, "the place is not shown as empty")
				})
			})
			s.awaitDone(callLimit, "the call", func() bool { return ended })
			s.runFor(2 * time.Second)
			commits := map[register.Tag]bool{}
			for _, name := range names {
				s.require(p.disk.others[name].Value.Deleted, "an object is left")
				commits[p.disk.others[name].Tag] = true
			}
			s.require(len(commits) < len(names)/2, fmt.Sprint("operation ", req.Op, " took ", len(commits), " commits"))
		})
	}
}

// Each record takes two round trips to retire. With the usual window, a third of these would be left.
func TestRecordsThatAreFarBehindAreRetiredFaster(t *testing.T) {
	const objects = 10_000
	play(t, func(s scene) {
		p, added := s.listener(1), 0
		for i := range objects {
			u := &update.Update{Action: update.Add, Delta: 1}
			p.run(func() {
				p.do(node.Request{Op: node.Update, Name: fmt.Sprint("n", i), Update: u, Timeout: 5 * time.Second}, func(node.Reply) { added++ })
			})
			s.runFor(ms / 10)
		}
		s.awaitDone(callLimit, "the adds", func() bool { return added == objects })
		for _, from := range s.machines {
			for _, to := range s.machines {
				from.route(to.id).calm = 250 * ms
			}
		}
		left := func() (n int) {
			for i := range objects {
				if v := p.disk.others[update.ProposalRecord(fmt.Sprint("n", i))]; !v.Tag.IsZero() && !v.Value.Deleted {
					n++
				}
			}
			return n
		}
		s.require(left() == objects, "an add has left no record")
		for left() == objects {
			s.runFor(time.Second)
		}
		if s.runFor(18 * time.Second); left() > objects/10 {
			s.failf("%d records are left", left())
		}
	})
}
