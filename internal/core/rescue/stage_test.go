package rescue

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/votelog"
)

// stage is one server. Its disk is instant, and its timers run when told to.
type stage struct {
	Host // what no script needs is left nil
	*reconfig.Shard
	rescue *Shard
	told   []reconfig.Message
	sent   []*register.Message
	now    time.Duration
	timers []timer
	seq    uint64
	pages  PageTimes

	space space.Space
}

type timer struct {
	at  time.Duration
	run func()
}

func (s *stage) Send(_ quorum.ServerID, m register.Message) bool {
	s.sent = append(s.sent, &m)
	return true
}
func (s *stage) Tell(_ quorum.ServerID, m reconfig.Message)  { s.told = append(s.told, m) }
func (s *stage) Peer(quorum.ServerID) health.Peer            { return health.Peer{} }
func (s *stage) Save(_ string, _ register.Version, f func()) { s.After(0, f) }
func (s *stage) AfterSync(f func())                          { s.After(0, f) }
func (s *stage) After(d time.Duration, f func())             { s.timers = append(s.timers, timer{s.now + d, f}) }
func (s *stage) Now() time.Duration                          { return s.now }
func (s *stage) Jitter(d time.Duration) time.Duration        { return d }
func (s *stage) Unique() (boot, seq uint64)                  { s.seq++; return 1, s.seq }
func (s *stage) SinceClockJump() time.Duration               { return time.Hour }
func (s *stage) TimeConfirmed() bool                         { return true }
func (s *stage) Space() *space.Space                         { return &s.space }
func (s *stage) HedgeBudget() *register.HedgeBudget          { return new(register.HedgeBudget) }
func (s *stage) PageTimes() *PageTimes                       { return &s.pages }
func (s *stage) KeepLogRecord(votelog.Record)                {}
func (s *stage) Limits() *limits.Limits                      { return &limits.Default }
func (s *stage) SaveRecord(reconfig.Record)                  {}
func (s *stage) Remove(string)                               {}
func (s *stage) Failing(quorum.ServerID) bool                { return false }
func (s *stage) Opened()                                     {}
func (s *stage) Entered()                                    {}
func (s *stage) Reached(reconfig.Step)                       {}

func (s *stage) runFor(d time.Duration) {
	for end := s.now + d; s.now <= end; {
		i := slices.IndexFunc(s.timers, func(t timer) bool { return t.at <= s.now })
		if i < 0 {
			s.now += time.Millisecond
			continue
		}
		run := s.timers[i].run
		s.timers = slices.Delete(s.timers, i, i+1)
		run()
	}
}

func (s *stage) hear(from quorum.ServerID, m reconfig.Message) {
	s.Receive(from, s.View().Epoch(), m)
	s.runFor(0)
}

// last returns the latest M that was told, or nil.
func last[M reconfig.Message](told []reconfig.Message) (found M) {
	for _, m := range told {
		if m, ok := m.(M); ok {
			found = m
		}
	}
	return found
}

func stable(number uint64, members ...quorum.ServerID) quorum.View {
	return quorum.View{Current: quorum.Config{Number: number, Members: members}}
}

func (s *stage) Unrepaired(name string, unshared bool) { s.rescue.Unrepaired(name, unshared) }
func (s *stage) ForFill(name string, v register.Version) register.Version {
	return s.rescue.ForFill(name, v)
}

func (*stage) Unanswered(quorum.ServerID, time.Duration) {}
