package votelog

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// stillHost's time stands still.
type stillHost struct{ records []Record }

func (h *stillHost) KeepLogRecord(r Record)    { h.records = append(h.records, r) }
func (*stillHost) Limits() *limits.Limits      { return &limits.Limits{VoteLog: 8, HandedOn: 8} }
func (*stillHost) Now() time.Duration          { return 0 }
func (*stillHost) Time() uint64                { return 10 }
func (*stillHost) After(time.Duration, func()) {}

// Server 1 falls asleep while 2 is being replaced, and 5 later replaces it. Nobody gets the log of 2.
func TestASleeperHandsOnTheDepartureThatOnlyItKnows(t *testing.T) {
	first := quorum.Config{Number: 1, Members: []quorum.ServerID{1, 2, 3}}
	second := quorum.Config{Number: 2, Members: []quorum.ServerID{1, 3, 4}}
	third := quorum.Config{Number: 3, Members: []quorum.ServerID{3, 4, 5}}
	vote, host := Proposal{Tag: tags.Tag{Time: 5, Boot: 1}, Until: 6}, &stillHost{}
	sleeper, heir, restarted := New(&stillHost{}), New(host), New(&stillHost{})
	sleeper.Add(Entry{Proposal: vote})
	heir.NoteSeen(sleeper.Seen())
	heir.ViewChanged(5, quorum.View{Current: second, Next: third}, quorum.View{Current: third})
	sleeper.ViewChanged(1, quorum.View{Current: first, Next: second}, quorum.View{Current: third})
	heir.Inherit(1, sleeper.Final(second.Number))
	restarted.Restore(host.records, 0)

	want := []Departure{{ID: 1, Config: 2, HandedOn: true}, {ID: 2, Config: 1}}
	for _, l := range []*Log{heir, restarted} {
		if r := l.Report(vote.Tag.WriteID(), vote.Tag.Time); !r.Complete || r.Voted != vote || !slices.Equal(r.Departed, want) {
			t.Errorf("the report is %+v, and should have the vote and %+v", r, want)
		}
	}
}
