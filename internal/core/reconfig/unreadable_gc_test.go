package reconfig

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// olderMember is a stage whose disk has one readable version.
type olderMember struct {
	*stage
	has register.Version
}

func (m olderMember) LoadMany(_ []string, done func([]register.Version)) {
	done([]register.Version{m.has})
}
func (olderMember) Unrepaired(string, bool) {}

func TestAGCTakesTheTagThatAMajorityCannotRead(t *testing.T) {
	const name = register.InternalPrefix + "record"
	s, older := &stage{}, register.Version{Tag: register.Tag{Time: 1}, Value: register.Value{Data: []byte("older")}}
	s.Shard = NewShard(5, olderMember{s, older}, Record{View: stable(1, 1, 2, 3, 4, 5), Since: 1})
	s.Wake()
	s.Copy().Keep(name, older)
	s.hear(1, &Hold{ID: 1, Compare: true})

	pulls, lost := map[quorum.ServerID]uint64{}, []register.Entry{{Name: name, Tag: register.Tag{Time: 2}}}
	for _, p := range s.Puller.pulls {
		pulls[p.from] = p.id
	}
	for id := range quorum.ServerID(3) {
		if got := s.Copy().Entry(name).Tag; got != older.Tag {
			t.Fatalf("it has %v after %d reports", got, id)
		}
		s.hear(id+1, &Listing{ID: pulls[id+1], Entries: lost})
		s.hear(id+1, &Unreadable{ID: pulls[id+1], Entries: lost})
	}
	if got := s.Copy().Entry(name); got.Tag != lost[0].Tag || !got.Damaged {
		t.Errorf("it has %+v after a majority's reports", got)
	}

	// The pulls from the first two have failed. The round must not be left to time out for that.
	s.runFor(timing.Resend)
	for _, p := range slices.Clone(s.Puller.pulls) {
		s.hear(p.from, &Listing{ID: p.id})
	}
	if last[*Holding](s.told) == nil {
		t.Error("it has not answered the round, though it has all that the others have")
	}
}
