package feed

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// stillHost is a world in which no time passes.
type stillHost struct{ register.Host }

func (stillHost) Now() time.Duration                 { return 0 }
func (stillHost) Time() uint64                       { return 0 }
func (stillHost) After(time.Duration, func())        {}
func (stillHost) Limits() *limits.Limits             { return &limits.Limits{} }
func (stillHost) HedgeBudget() *register.HedgeBudget { return nil }

type noHome struct{ Owner }

func (noHome) MayShow(register.Entry) bool { return true }

// The simulator's seeds seldom reach these. spec/feed.pml shows what each would break.
func TestOnlyAQuorumThatHeldOneVersionInOneViewAgrees(t *testing.T) {
	view := quorum.View{Current: quorum.Config{Number: 1, Members: []quorum.ServerID{1, 2, 3}}, Next: quorum.Config{Number: 2, Members: []quorum.ServerID{1, 2, 4}}}
	both, tag := quorum.ConfigRange{From: 1, To: 3}, register.Tag{Time: 5}
	for name, c := range map[string]struct {
		from   quorum.ServerID
		epoch  quorum.Epoch
		m      register.Message
		agrees bool
	}{
		"a member of both configurations": {2, view.Epoch(), register.Message{Held: tag}, true},
		"only the old majority":           {3, view.Epoch(), register.Message{Held: tag}, false},
		"only the new majority":           {4, view.Epoch(), register.Message{Held: tag}, false},
		"in another view":                 {2, view.Epoch() - 1, register.Message{Held: tag}, false},
		"a higher version":                {2, view.Epoch(), register.Message{Held: register.Tag{Time: 6}}, false},
		"a tentative tag":                 {2, view.Epoch(), register.Message{Held: tag, Flags: register.Tentative}, false},
		"another member's message":        {2, view.Epoch(), register.Message{Held: tag, Origin: 3}, false},
	} {
		reg := register.NewReplica(1, stillHost{}, nil, nil)
		reg.SetView(view, both)
		f, agreed := New(stillHost{}, reg, noHome{}), false
		f.AwaitAgreed("k", register.Tag{}, time.Second, nil, func(register.Version) { agreed = true })
		own := f.tallyOf("k").find(tag)
		own.value, own.votes = &register.Value{}, quorum.Votes{{By: 1, ConfigRange: both}}
		c.m.Name, c.m.ConfigRange = "k", both
		if f.Heard(c.from, c.epoch, &c.m); agreed != c.agrees {
			t.Errorf("%s: agreed is %v", name, agreed)
		}
	}
}

func (stillHost) Unanswered(quorum.ServerID, time.Duration) {}
