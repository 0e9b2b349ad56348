package rescue

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

func version(time uint64) register.Version {
	return register.Version{Tag: register.Tag{Time: time}, Value: register.Value{Data: []byte{byte(time)}}}
}

// diskStage is a stage whose disk has the copy's latest tags, with their values unless those are damaged.
type diskStage struct{ *stage }

func (s diskStage) Load(string, func(register.Version)) {}

func (s diskStage) LoadMany(names []string, done func([]register.Version)) {
	e := s.Copy().Entry(names[0])
	v := version(e.Tag.Time)
	if e.Damaged {
		v.Value = register.Value{Damaged: true}
	}
	s.After(0, func() { done([]register.Version{v}) })
}

func newDiskStage(view quorum.View, damaged bool) diskStage {
	s := diskStage{&stage{}}
	s.Shard = reconfig.NewShard(1, s, reconfig.Record{View: view, Since: 1})
	s.rescue = NewShard(0, 1, s, s.Shard, nil, 0)
	s.Copy().Restore(register.Entry{Name: "k", Tag: version(9).Tag, Damaged: damaged})
	s.Wake()
	return s
}

// newRetracting is server 1, which has begun to retract version 9.
func newRetracting() diskStage {
	s := newDiskStage(stable(1, 1, 2, 3), true)
	s.Unrepaired("k", true)
	return s
}

// report has the others answer the retraction's pulls, with these versions.
func (s diskStage) report(times ...uint64) {
	s.runFor(timing.SlowPoll)
	for i, time := range times {
		from, id := quorum.ServerID(2+i), last[*reconfig.List](s.told).ID
		s.hear(from, &reconfig.Listing{ID: id})
		s.hear(from, &reconfig.Values{ID: id, Objects: []reconfig.Object{{Name: "k", Version: version(time)}}})
	}
	s.runFor(timing.SlowPoll)
}

func (s diskStage) holds() uint64 { return s.Copy().Entry("k").Tag.Time }

func TestARetractionWaitsUntilNoMessageCounts(t *testing.T) {
	s := newRetracting()
	for config := uint64(1); config <= 3; config++ {
		s.ReceiveRegister(2, s.View().Epoch(), &register.Message{Kind: register.Query, Name: "k", Held: version(9).Tag, ConfigRange: quorum.ConfigRange{From: 1, To: 9}})
		if s.report(3, 5); s.holds() != 9 || len(s.sent) > 0 {
			t.Fatalf("in configuration %d it holds version %d, and has sent %v", config, s.holds(), s.sent)
		}
		s.Learn(stable(config+1, 1, 2, 3))
	}
	if s.report(3, 5); s.holds() != 5 || s.Copy().Damaged() > 0 || s.Copy().Withholds("k") {
		t.Fatalf("it holds version %d, not the highest of the others'", s.holds())
	}
}

func TestARetractionWaitsAgainAfterTheObjectWasUsed(t *testing.T) {
	s := newRetracting()
	s.report(3, 5)
	s.Learn(stable(3, 1, 2, 3))
	s.Copy().Keep("k", version(2))
	s.runFor(700 * time.Millisecond)
	s.Learn(stable(4, 1, 2, 3))
	if s.report(3, 5); s.holds() != 9 {
		t.Fatalf("it holds version %d", s.holds())
	}
}

func TestARetractionNeedsAMajorityOfTheOthers(t *testing.T) {
	s := newRetracting()
	s.report(3, 5)
	s.Learn(stable(4, 1, 2, 3))
	if s.report(3); s.holds() != 9 {
		t.Fatalf("it holds version %d on the word of one member", s.holds())
	}
}

func TestARetractionHoldsUpTombstoneGC(t *testing.T) {
	s := newRetracting()
	if s.hear(2, &reconfig.Hold{Entries: []register.Entry{{Name: "k", Tag: version(7).Tag, Deleted: true}}}); last[*reconfig.Holding](s.told) != nil {
		t.Fatal("it holds a tombstone on the strength of the version that it is retracting")
	}
}

func TestOnlyAFillGetsTheFallbackAndOnlyOnceItIsComplete(t *testing.T) {
	fetch := &reconfig.Fetch{Entries: []register.Entry{{Name: "k", Tag: version(9).Tag}}}
	s := newRetracting()
	s.report(3, 5)
	s.hear(2, fetch)
	s.Learn(quorum.View{Current: s.View().Current, Next: stable(2, 2, 3, 4).Current})
	s.report(3)
	if s.hear(4, fetch); last[*reconfig.Values](s.told) != nil {
		t.Fatalf("it has sent %v", last[*reconfig.Values](s.told).Objects)
	}
	id := last[*reconfig.List](s.told).ID
	s.hear(3, &reconfig.Listing{ID: id})
	s.hear(3, &reconfig.Values{ID: id, Objects: []reconfig.Object{{Name: "k", Version: version(6)}}})
	if s.runFor(100 * time.Millisecond); last[*reconfig.Values](s.told) == nil || last[*reconfig.Values](s.told).Objects[0].Version.Tag.Time != 6 {
		t.Fatalf("it has sent %v", last[*reconfig.Values](s.told))
	}
}

// A fall from five copies to three passes through four members. If one is dead and one is damaged,
// the other two are no majority, but every finished write is on one of them. This is seed 50348666 at 64e18f3.
func TestTwoOfFourMembersAreEnoughForARetraction(t *testing.T) {
	s := newDiskStage(stable(1, 1, 2, 3, 4), true)
	s.Unrepaired("k", true)
	s.report(3, 5)
	s.Learn(stable(4, 1, 2, 3, 4))
	if s.report(3); s.holds() != 9 {
		t.Fatalf("it holds version %d on the word of one member", s.holds())
	}
	s.Learn(stable(5, 1, 2, 3, 4))
	if s.report(3, 5); s.holds() != 5 {
		t.Fatalf("it holds version %d, not the highest of the others'", s.holds())
	}
}
