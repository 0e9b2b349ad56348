package update

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// stage is server 1, with a real register. Its disk is instant, and the script plays its peers.
type stage struct {
	register.Host // what no script needs is left nil
	register.Owner
	*Member
	copy *register.Replica

	sent   []*register.Message
	disk   map[string]register.Version
	now    time.Duration
	timers []timer
	seq    uint64
	time   uint64
	hedges register.HedgeBudget

	space        space.Space
	clockChecked func()
}

type timer struct {
	at  time.Duration
	run func()
}

var (
	always = quorum.ConfigRange{From: 1, To: 9}
	three  = quorum.View{Current: quorum.Config{Number: 1, Members: []quorum.ServerID{1, 2, 3}}}
	addOne = &Update{Action: Add, Delta: 1}
)

func newStage() *stage {
	s := &stage{now: time.Second, time: 100, disk: map[string]register.Version{}}
	s.copy = register.NewReplica(1, s, s, s)
	s.Member = NewMember(1, s, s.copy)
	s.copy.SetView(three, always)
	return s
}

func (s *stage) Send(_ quorum.ServerID, m register.Message) bool {
	s.sent = append(s.sent, &m)
	return true
}

func (s *stage) Peer(id quorum.ServerID) health.Peer {
	return health.Peer{RTT: time.Duration(id), Timeout: time.Second}
}

func (s *stage) Save(name string, v register.Version, synced func()) {
	v.Value = v.Value.Clone() // it is only lent
	s.disk[name] = v
	s.After(0, synced)
}

func (s *stage) Load(name string, done func(register.Version)) {
	s.After(0, func() { done(s.disk[name]) })
}

func (s *stage) AfterSync(f func())                 { s.After(0, f) }
func (s *stage) After(d time.Duration, f func())    { s.timers = append(s.timers, timer{s.now + d, f}) }
func (s *stage) KeepLogRecord(votelog.Record)       {}
func (s *stage) Space() *space.Space                { return &s.space }
func (s *stage) HedgeBudget() *register.HedgeBudget { return &s.hedges }
func (s *stage) Limits() *limits.Limits             { return &limits.Default }
func (s *stage) Now() time.Duration                 { return s.now }
func (s *stage) Time() uint64                       { return s.time }
func (s *stage) SinceClockJump() time.Duration      { return time.Hour }
func (s *stage) TimeOvertaken() uint64              { return 0 }
func (s *stage) MayDate() bool                      { return true }
func (s *stage) Committed(Commit)                   {}
func (s *stage) CheckClock(answered func())         { s.clockChecked = answered }
func (s *stage) TimeConfirmed() bool                { return true }
func (s *stage) Unique() (boot, seq uint64)         { s.seq++; return 1, s.seq }
func (s *stage) Unrepaired(string, bool)            {}
func (s *stage) Watched(string) bool                { return false }
func (s *stage) Indexed(register.Entry)             {}
func (s *stage) Synced(register.Entry)              {}
func (s *stage) Release(string) bool                { return false }

// run runs the timers that are due.
func (s *stage) run() {
	due := func(t timer) bool { return t.at <= s.now }
	for i := slices.IndexFunc(s.timers, due); i >= 0; i = slices.IndexFunc(s.timers, due) {
		run := s.timers[i].run
		s.timers = slices.Delete(s.timers, i, i+1)
		run()
	}
}

func (s *stage) update(u *Update) {
	s.Update("k", u, time.Hour, func(Result) {})
	s.run()
}

func (s *stage) hear(from quorum.ServerID, v register.Version, m Message) {
	carrier := &register.Message{Kind: register.Carrier, Name: s.Subject("k"), Tag: v.Tag, Value: v.Value, Payload: &m, ConfigRange: always}
	s.copy.Receive(from, carrier)
	s.Receive(from, carrier)
	s.run()
}

// answerQuery has server 2 say that it holds what server 1 does.
func (s *stage) answerQuery() {
	s.copy.Receive(2, &register.Message{Kind: register.Answer, Name: "k", Round: s.lastQuery().Round, Held: s.copy.Held("k"), ConfigRange: always})
	s.run()
}

func (s *stage) lastQuery() *register.Message {
	return s.lastWhere(func(m *register.Message) bool { return m.Kind == register.Query && m.Name == "k" })
}

func (s *stage) last(kind Kind) *register.Message {
	return s.lastWhere(func(m *register.Message) bool { return m.Payload != nil && m.Payload.(*Message).Kind == kind })
}

func (s *stage) lastWhere(match func(*register.Message) bool) *register.Message {
	for _, m := range slices.Backward(s.sent) {
		if match(m) {
			return m
		}
	}
	return nil
}

func (*stage) Unanswered(quorum.ServerID, time.Duration) {}
