package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// savedNames lists what a disk has under "lost+found/" for the first object.
func (d *disk) savedNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.others)), func(name string) bool { return !strings.HasPrefix(name, "lost+found/k0.") })
}

// saved is the version of the first object that a disk has saved under this tag, if there is one.
func (d *disk) saved(tag register.Tag) otherObject {
	for _, name := range d.savedNames() {
		if o := d.others[name]; o.Tag == tag {
			return o
		}
	}
	return otherObject{}
}

func (s scene) requireSaved(v register.Version) {
	s.require(s.installed().Majority(func(id quorum.ServerID) bool { return s.hasFound(id, v) }), "the acknowledged value is gone")
}

// tidy deletes the saved versions that some disk has, as an operator would.
func (s scene) tidy(d *disk) {
	names := d.savedNames()
	s.require(len(names) > 0, "nothing was saved")
	for _, name := range names {
		p, ended := s.listener(s.installed().Members[0]), false
		p.run(func() {
			p.do(node.Request{Op: node.Write, Name: name, Value: register.Value{Deleted: true}, Timeout: 5 * time.Second}, func(r node.Reply) {
				ended = r.Status == register.OK
			})
		})
		s.awaitDone(10*time.Second, "the delete", func() bool { return ended })
	}
}

// saveUnreadOnOne leaves the acknowledged version on one disk, which refuses it and has saved it unread.
func (s scene) saveUnreadOnOne(refusedFor time.Duration) (holder *machine, acknowledged register.Version) {
	s.do(s.member(0).id, opWrite)
	acknowledged = s.member(0).disk.objects[0]
	others := s.others(s.loseLoneWrite())
	for _, m := range others {
		s.stop(m)
	}
	s.refuseValues(others[0], refusedFor)
	others[1].disk.objects[0] = register.Version{}
	s.rebootAll()
	s.awaitCatchUps()
	s.require(s.marks["saved unread"] > 0, "no version was saved unread")
	return others[0], acknowledged
}

func TestTheOnlyCopyOfASavedVersionOutlastsItsSeat(t *testing.T) {
	for _, how := range []string{"drained", "all drained", "away"} {
		t.Run(how, func(t *testing.T) {
			playWith(t, plain, func(s scene) {
				holder, acknowledged := s.saveUnreadOnOne(6 * time.Minute)
				leavers := []*machine{holder}
				if how == "all drained" {
					leavers = slices.Clone(s.machines)
				}
				for _, m := range leavers {
					if s.addServer(m.region); how != "away" {
						s.drain(m)
					}
				}
				if how == "away" {
					s.stop(holder)
					s.awaitDone(10*time.Minute, "the replacement", func() bool { return !s.installed().Has(holder.id) })
					s.start(holder)
					s.drain(holder)
				}
				s.runFor(20 * time.Minute)
				s.require(!slices.ContainsFunc(leavers, func(m *machine) bool { return !m.gone }), "a drain has not ended")
				s.requireSaved(acknowledged)
			})
		})
	}
}

func TestADeleteEndsTheWaitForASavedVersion(t *testing.T) {
	playWith(t, plain, func(s scene) {
		holder, _ := s.saveUnreadOnOne(1000 * time.Hour)
		s.addServer(holder.region)
		s.drain(holder)
		s.runFor(10 * time.Minute)
		s.require(!holder.gone, "the drain has not waited")
		s.tidy(holder.disk)
		s.awaitDone(handoverLimit, "the drain", func() bool { return holder.gone })
	})
}

// A real server stops once too many loads wait.
func TestLoadsOfARefusedValueDoNotPileUp(t *testing.T) {
	for _, drained := range []bool{false, true} {
		playWith(t, plain, func(s scene) {
			holder, _ := s.saveUnreadOnOne(1000 * time.Hour)
			if drained {
				s.addServer(holder.region)
				s.drain(holder)
			}
			s.runFor(5 * time.Minute)
			s.require(!holder.gone, "the drain has not waited")
			before := holder.proc.loadsPutOff
			if s.runFor(30 * time.Minute); holder.proc.loadsPutOff > before {
				t.Errorf("drained: %v: %d loads waited, and now %d do", drained, before, holder.proc.loadsPutOff)
			}
		})
	}
}

// displace makes every member take the tag alone of a damaged write, in place of the version that it returns.
func (s scene) displace(between func()) register.Version {
	s.do(s.member(0).id, opWrite)
	acknowledged := s.member(0).disk.objects[0]
	between()
	s.loseLoneWrite()
	s.rebootAll()
	s.awaitCatchUps()
	s.runFor(3 * time.Minute)
	return acknowledged
}

func TestADeleteOfOneSavedVersionHidesNoOther(t *testing.T) {
	playWith(t, plain, func(s scene) {
		s.requireSaved(s.displace(func() {}))
		second := s.displace(func() { s.tidy(s.member(0).disk) })
		s.requireSaved(second)
		s.require(!bytes.Equal(s.member(0).disk.objects[0].Value.Data, second.Value.Data), "the second version was not displaced")
	})
}
