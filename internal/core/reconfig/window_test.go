package reconfig

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

const oneWay = 50 * time.Millisecond

// trio is the three members of a shard, on one clock. Member 1 is the puller.
type trio struct {
	*stage
	members [4]*linked
	limits  limits.Limits
	carry   func(from quorum.ServerID, m Message) (extra time.Duration, lost bool) // it may change m
	dead    quorum.ServerID
	listed  int
	time    uint64
}

// linked is a member's host.
type linked struct {
	*stage
	trio   *trio
	id     quorum.ServerID
	shard  *Shard
	values map[string]register.Version
	full   bool
}

func newTrio(most limits.Limits) *trio {
	t := &trio{stage: &stage{}, limits: most, carry: func(quorum.ServerID, Message) (time.Duration, bool) { return 0, false }}
	for id := quorum.ServerID(1); id <= 3; id++ {
		m := &linked{stage: t.stage, trio: t, id: id, values: map[string]register.Version{}}
		m.shard = NewShard(id, m, Record{View: stable(1, 1, 2, 3), Since: 1})
		m.shard.Wake()
		t.members[id] = m
	}
	return t
}

func (m *linked) Limits() *limits.Limits { return &m.trio.limits }
func (m *linked) Peer(id quorum.ServerID) health.Peer {
	return health.Peer{Suspect: id == m.trio.dead, Down: id == m.trio.dead}
}
func (m *linked) DiskFull() bool                                        { return m.full }
func (m *linked) Pace(f func() background.Work)                         { m.After(0, func() { f() }) }
func (m *linked) ForFill(_ string, v register.Version) register.Version { return v }
func (m *linked) Save(name string, v register.Version, synced func()) {
	m.values[name] = v
	m.After(0, synced)
}

func (m *linked) LoadMany(names []string, done func([]register.Version)) {
	versions := make([]register.Version, len(names))
	for i, name := range names {
		versions[i] = m.values[name]
	}
	done(versions)
}

func (m *linked) Tell(to quorum.ServerID, message Message) {
	if l, ok := message.(*Listing); ok {
		m.trio.listed += len(l.Entries)
	}
	if extra, lost := m.trio.carry(m.id, message); !lost && to != m.trio.dead && int(to) < len(m.trio.members) {
		m.After(oneWay+extra, func() { m.trio.members[to].shard.Receive(m.id, m.shard.View().Epoch(), message) })
	}
}

func nameOf(i int) string { return fmt.Sprintf("k%06d", i) }

func (t *trio) next() register.Version {
	t.time++
	return register.Version{Tag: register.Tag{Time: t.time}}
}

// store gives some members an object that was on their disks when they started.
func (t *trio) store(name string, v register.Version, ids ...quorum.ServerID) {
	for _, id := range ids {
		t.members[id].values[name] = v
		t.members[id].shard.Copy().Restore(register.Entry{Name: name, Tag: v.Tag, Deleted: v.Value.Deleted})
	}
}

// keepWriting has each write reach the members at different times. A third of them are to one name.
func (t *trio) keepWriting(r *rand.Rand, names int, every time.Duration) {
	name, v := nameOf(r.IntN(names)*min(r.IntN(3), 1)), t.next()
	for _, m := range t.members[1:] {
		t.After(time.Duration(r.Int64N(int64(2*oneWay))), func() { m.shard.Copy().Keep(name, v) })
	}
	t.After(every, func() { t.keepWriting(r, names, every) })
}

// gather runs g until it has pulled from that many other members, and requires that it has brought all that they had.
func (t *trio) gather(test *testing.T, g *gather, sources int) (took time.Duration) {
	test.Helper()
	began, done, had := t.now, false, map[quorum.ServerID][]register.Entry{}
	for _, m := range t.members[2:] {
		had[m.id], _ = m.shard.Copy().Entries("", 1<<30, func(register.Entry) bool { return true })
	}
	g.enough, g.done = func(pulled quorum.Set) bool { return len(pulled) > sources }, func(bool) {
		done = true
		for _, id := range g.pulled {
			for _, e := range had[id] {
				if t.members[1].shard.lacks(e) && !g.findsAhead {
					test.Fatalf("the pull from member %d has missed %s", id, e.Name)
				}
			}
		}
	}
	for t.members[1].shard.Puller.gather(g); !done; t.runFor(time.Millisecond) {
		if t.now-began > time.Hour {
			test.Fatal("the gather does not end")
		}
	}
	return t.now - began
}

func busyTrio(names int) *trio {
	t := newTrio(limits.Default)
	for i := range names {
		t.store(nameOf(i), t.next(), 1, 2, 3)
	}
	t.keepWriting(rand.New(rand.NewPCG(1, 2)), names, time.Millisecond)
	t.runFor(3 * time.Second)
	return t
}

func TestAPullOfABusyShardTakesTwoRoundTripsWhateverItsSize(t *testing.T) {
	for _, names := range []int{5_000, 100_000} {
		s := busyTrio(names)
		for range 5 {
			s.members[2].shard.Copy().Keep("missed", s.next())
			if took := s.gather(t, &gather{}, 1); took > 5*oneWay {
				t.Errorf("a pull of %d names takes %v", names, took)
			}
		}
	}
}

func TestAPullOfAVeryBusyShardListsOnlyItsChanges(t *testing.T) {
	const names = 100_000
	s := newTrio(limits.Default)
	for i := range names {
		s.store(nameOf(i), s.next(), 1, 2, 3)
	}
	for i := range uint64(40) { // writes a millisecond
		s.keepWriting(rand.New(rand.NewPCG(i, 2)), names, time.Millisecond)
	}
	s.runFor(4 * oneWay)
	if took := s.gather(t, &gather{}, 1); took > 10*oneWay {
		t.Errorf("the pull takes %v", took)
	}
}

func TestADeathInABusyShardIsCoveredInAFewRoundTrips(t *testing.T) {
	const names = 100_000
	s := busyTrio(names)
	for range 9 { // ten writes a millisecond in all
		s.keepWriting(rand.New(rand.NewPCG(s.next().Tag.Time, 2)), names, time.Millisecond)
	}
	for i := range 200 { // which member 3 was about to pass on
		s.members[1+i%2].shard.Copy().Keep(fmt.Sprint("cut short ", i), s.next())
	}
	s.dead = 3
	s.runFor(2 * time.Second)
	s.carry = func(_ quorum.ServerID, m Message) (time.Duration, bool) {
		_, says := m.(*IsFilled)
		return 0, says // so that the view stays joint
	}
	joint := stable(1, 1, 2, 3)
	joint.Next = quorum.Config{Number: 2, Members: []quorum.ServerID{1, 2, 4}}
	s.members[1].shard.Learn(joint)
	s.members[2].shard.Learn(joint)
	if took := s.gather(t, &gather{}, 1); took > 10*oneWay {
		t.Errorf("the pull takes %v", took)
	}
}

func TestAnOldDifferenceCostsOnlyItsBucket(t *testing.T) {
	const names = 50_000
	s := busyTrio(names)
	s.store("missed", s.next(), 2)
	if s.gather(t, &gather{}, 1); s.listed > names/8 {
		t.Errorf("%d of %d names were listed", s.listed, names)
	}
}

func TestACalmCopyForgetsItsChanges(t *testing.T) {
	s := newTrio(limits.Default)
	for i := range 2 * s.limits.ListingPage {
		s.members[1].shard.Copy().Keep(nameOf(i), s.next())
	}
	had := len(s.members[1].shard.Copy().RecentNames(nil))
	if s.runFor(time.Minute); had == 0 || had > s.limits.ListingPage || len(s.members[1].shard.Copy().RecentNames(nil)) > 0 || len(s.timers) > 0 {
		t.Errorf("it had %d recent names, and still has %d, and %d timers", had, len(s.members[1].shard.Copy().RecentNames(nil)), len(s.timers))
	}
}

func TestSmallValuesAreCopiedAtAPageForEachRoundTrip(t *testing.T) {
	const pages = 10
	s := newTrio(limits.Default)
	for i := range pages * s.limits.ListingPage {
		s.store(nameOf(i), s.next(), 2)
	}
	if took := s.gather(t, &gather{}, 1); took > (pages+2)*2*oneWay {
		t.Errorf("%d pages take %v", pages, took)
	}
}

func TestAFailedPullIsResumed(t *testing.T) {
	const names = 100
	most := limits.Default
	most.ListingPage = 10
	s, cut := newTrio(most), true
	for i := range names {
		s.store(nameOf(i), s.next(), 2)
	}
	s.carry = func(from quorum.ServerID, m Message) (time.Duration, bool) {
		if l, ok := m.(*List); ok && cut && l.After == nameOf(79) {
			cut = false
			return 0, true
		}
		return 0, from == 3
	}
	if s.gather(t, &gather{paced: true}, 1); cut || s.listed > names+most.ListingPage {
		t.Errorf("%d entries were listed for %d names", s.listed, names)
	}
}

// Reads are kept from a version that only this copy has, however long ago it came, and from no other.
func TestAComparisonFindsExactlyTheVersionsThatAreAhead(t *testing.T) {
	s, g := newTrio(limits.Default), &gather{findsAhead: true}
	for i := range 2 * s.limits.ListingPage {
		s.store(nameOf(i), s.next(), 1, 2, 3)
	}
	s.store("ahead", s.next(), 1)
	if s.gather(t, g, 1); len(g.ahead) != 1 || g.ahead[0] != "ahead" {
		t.Errorf("%d versions seem to be ahead", len(g.ahead))
	}
}

// The copies differ in old versions and new ones. Messages are late or lost, a disk fills and empties, and a source may be of an earlier release.
func TestEveryPullBringsAllThatItsSourceHad(t *testing.T) {
	for seed := range uint64(400) {
		r, most := rand.New(rand.NewPCG(seed, 0)), limits.Default
		most.ListingPage, most.FetchNames, most.FetchBytes = 2+r.IntN(20), 1+r.IntN(6), 50+r.IntN(400)
		s, names, differing, loss, older := newTrio(most), 10+r.IntN(100), r.IntN(4)*r.IntN(20), r.IntN(8), r.IntN(4) == 0
		for i := range names {
			s.store(nameOf(i), s.next(), 1, 2, 3)
			for id := quorum.ServerID(1); id <= 3; id++ {
				if v := s.next(); r.IntN(100) < differing {
					v.Value.Deleted = r.IntN(3) == 0
					s.store(nameOf(i), v, id)
				}
			}
		}
		s.keepWriting(r, names, time.Duration(20+r.IntN(500))*time.Millisecond)
		s.runFor(time.Second)
		s.members[2].shard.Copy().Keep(nameOf(r.IntN(2*names)), s.next())
		s.members[1].full = r.IntN(3) == 0
		s.After(time.Duration(r.IntN(3000))*time.Millisecond, func() { s.members[1].full = false })
		s.carry = func(_ quorum.ServerID, m Message) (time.Duration, bool) {
			if l, ok := m.(*List); ok && older {
				l.Recent, l.Changed, l.Skip = false, nil, 0
			}
			return time.Duration(r.Int64N(int64(4 * oneWay))), r.IntN(100) < loss
		}
		s.gather(t, &gather{paced: r.IntN(2) == 0}, 1+r.IntN(2))
	}
}
