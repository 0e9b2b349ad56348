package reconfig

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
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
	s.Shard = NewShard(1, s, Record{View: view, Since: 1})
	s.Copy().Restore(register.Entry{Name: "k", Tag: version(9).Tag, Damaged: damaged})
	s.Wake()
	return s
}

func TestAFormerMemberKeepsAValueThatAMemberNeeds(t *testing.T) {
	s := newDiskStage(stable(1, 1, 2, 3), false)
	s.Learn(quorum.View{Current: stable(2, 2, 3, 4).Current, Next: stable(3, 2, 3, 5).Current})
	s.hear(2, &IsInstalled{})
	s.hear(3, &IsInstalled{Damaged: []register.Entry{{Name: "k", Tag: version(9).Tag}}})
	if s.role == roleRetiring || last[*Repairs](s.told) == nil {
		t.Fatalf("retiring is %v, and it has sent %v", s.role == roleRetiring, last[*Repairs](s.told))
	}
	if s.hear(3, &IsInstalled{}); s.role != roleRetiring {
		t.Fatal("it keeps a copy that nobody needs")
	}
}

// checkStage is a stage on which member 3 is having its disk checked until the given time.
type checkStage struct {
	*stage
	until time.Duration
}

func (s checkStage) Peer(id quorum.ServerID) health.Peer {
	return health.Peer{Waiting: id == 3 && s.now < s.until}
}

func TestATagTravelsAloneOnlyAfterAStartingMemberHasHadItsSay(t *testing.T) {
	for check, want := range map[time.Duration]time.Duration{0: 30 * time.Second, 41 * time.Second: 70 * time.Second, time.Hour: 89 * time.Second} {
		s, g := checkStage{&stage{}, check}, &gather{}
		s.Shard = NewShard(1, s, Record{View: stable(1, 1, 2, 3), Since: 1})
		for !s.Puller.takesTagsAlone(g, 2, []register.Entry{{Name: "k", Tag: version(9).Tag}}) {
			s.now += time.Second
		}
		if s.now != want {
			t.Errorf("with a disk check of %v, the wait took %v, not %v", check, s.now, want)
		}
	}
}

// The copy that had the value may be replaced before the object's time is over.
func TestATagThatTravelsAloneKeepsItsExpiry(t *testing.T) {
	source, lost := newDiskStage(stable(1, 1, 2, 3), true), register.Entry{Name: "k", Tag: version(9).Tag, Damaged: true, Expires: 99}
	source.Copy().Restore(lost)
	source.source.sendValues(2, &Fetch{Entries: []register.Entry{{Name: "k", Tag: lost.Tag}}}, 1, 0)
	source.runFor(0)
	for how, take := range map[string]func(diskStage, []register.Entry){
		"a fill": func(s diskStage, entries []register.Entry) {
			s.Puller.keepTags(&pull{gather: &gather{}, ended: true}, &chunk{}, entries)
		},
		"a catch-up": func(s diskStage, entries []register.Entry) { s.Puller.KeepUnread(entries, func() {}) },
	} {
		s := diskStage{&stage{}}
		s.Shard = NewShard(2, quietStage{s}, Record{View: stable(1, 1, 2, 3), Since: 1})
		take(s, slices.Clone(last[*Unreadable](source.told).Entries))
		if s.runFor(0); s.Copy().Entry("k") != lost {
			t.Errorf("after %s, the copy has %+v", how, s.Copy().Entry("k"))
		}
	}
}

// quietStage is a stage with an empty disk, which makes no repairs.
type quietStage struct{ diskStage }

func (quietStage) Unrepaired(string, bool) {}

func (s quietStage) LoadMany(names []string, done func([]register.Version)) {
	s.After(0, func() { done(make([]register.Version, len(names))) })
}

func (diskStage) ForFill(_ string, v register.Version) register.Version { return v }

// mixedStage is a diskStage on which only "k" is damaged.
type mixedStage struct{ diskStage }

func (s mixedStage) LoadMany(_ []string, done func([]register.Version)) {
	done([]register.Version{{Tag: version(9).Tag, Value: register.Value{Damaged: true}}, version(5)})
}

// A puller that got the rest of its chunk, and no word of the damaged value, would count the source as pulled.
func TestASourceHandsBackADamagedValueToBeAskedForAgain(t *testing.T) {
	s := mixedStage{diskStage{&stage{}}}
	s.Shard = NewShard(1, s, Record{View: stable(1, 1, 2, 3), Since: 1})
	damaged, sound := register.Entry{Name: "k", Tag: version(9).Tag}, register.Entry{Name: "sound", Tag: version(5).Tag}
	s.Copy().Restore(damaged)
	s.Copy().Restore(sound)
	s.Wake()
	s.hear(2, &Fetch{Entries: []register.Entry{damaged, sound}})
	if reply := last[*Values](s.told); reply == nil || len(reply.Objects) != 1 || !slices.Equal(reply.Again, []register.Entry{damaged}) {
		t.Fatalf("the source has answered %+v", reply)
	}
}
