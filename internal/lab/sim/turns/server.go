package turns

import (
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/core/votelog"
	"github.com/theseus-mem/theseus/internal/engine"
)

// machine outlives the starts of its server.
type machine struct {
	id     quorum.ServerID
	region string
	disk   disk
	server *server // nil while it is down

	draining, gone bool
	cutUntil       time.Duration
}

func (m *machine) String() string { return fmt.Sprint("s", int(m.id)) }

// server is one start: an engine.World, and the loop that drives it.
type server struct {
	*machine
	w       *world
	engine  *engine.Engine
	node    *node.Node
	lineage rollback.Lineage

	posted        []func()
	turnAt        time.Duration // of the next turn, or zero
	turnedAt      time.Duration
	pausedUntil   time.Duration
	apart         bool
	stopped, dead bool

	writer
	links
}

func (w *world) addMachine() {
	m := &machine{id: quorum.ServerID(len(w.machines) + 1), region: string(rune('a' + len(w.machines)%3)), disk: newDisk()}
	w.machines = append(w.machines, m)
	w.start(m)
}

func (w *world) start(m *machine) {
	w.logf("%v starts", m)
	saved := node.Config{ID: m.id, Region: m.region, Boot: w.Uint64()<<32 | 1<<31, Restarted: m.disk.lineage != nil, GCThreshold: 4, SilenceTimeout: timing.Dead}
	saved.Secret[0], saved.Secret[1] = w.Uint64(), w.Uint64()
	if err := m.disk.open(&saved); err != nil {
		w.failf("%v can't read its disk: %w", m, err)
	}
	s := &server{machine: m, w: w, lineage: m.disk.lineage}
	m.server, s.engine = s, engine.New(saved, s)
	s.node = s.engine.Node()
	s.event(func() {
		m.disk.restore(s.node)
		if s.node.Start(); m.draining {
			s.node.Operator().Drain()
		}
	})
}

// crash ends the process. The commit that was under way is kept whole, or lost.
func (s *server) crash() {
	if s.w.chance(500) {
		s.disk.apply(s.committing)
	} else if len(s.committing) > 0 {
		s.w.mark("a crash loses a commit")
	}
	s.end()
	s.w.after(s.w.spell(3*time.Second), func() { s.w.start(s.machine) })
}

func (s *server) end() {
	s.w.marks["a read is shared"] += int(s.engine.SharedReads())
	s.dead, s.machine.server = true, nil
	s.w.abandonCalls(s)
}

// stop is what a disk's failure does. The engine has one more turn.
func (s *server) stop() {
	s.stopped = true
	s.Wake()
}

// event gives the node an event in the next turn.
func (s *server) event(f func()) {
	s.Post(func() {
		if s.engine.Enter() {
			f()
		}
	})
}

// wakeIn keeps turns TurnGap apart, as a busy loop does, so that each has several things to do.
func (s *server) wakeIn(d time.Duration) {
	w := s.w
	at := max(w.now+d, s.turnedAt+w.TurnGap, s.turnedAt+time.Microsecond, s.pausedUntil)
	if s.turnAt == 0 || at < s.turnAt {
		s.turnAt = at
		w.after(at-w.now, s.turn)
	}
}

func (s *server) turn() {
	w := s.w
	if s.dead || s.turnAt != w.now {
		return
	}
	if s.turnAt = 0; w.now < s.pausedUntil {
		s.Wake()
		return
	}
	s.turnedAt, s.apart = w.now, w.chance(w.Apart)
	posted := s.posted
	s.posted = nil
	for _, f := range posted {
		f()
	}
	if !s.engine.Work() {
		s.crash()
		return
	}
	ready := s.engine.Ready()
	if ready.Commit {
		s.flush()
	} else if len(s.queued) > 0 {
		w.failf("%v ends a turn with changes that no commit will take", s)
	}
	s.wakeIn(ready.Wait)
}

func (s *server) Stopped() bool { return s.stopped || s.dead }
func (s *server) Wake()         { s.wakeIn(0) }

func (s *server) Post(f func()) bool {
	s.posted = append(s.posted, f)
	s.Wake()
	return !s.dead
}

func (s *server) Helped() bool       { return s.w.chance(s.w.Helped) }
func (s *server) ClientsApart() bool { return s.apart }

func (s *server) ClientsInTurnSince(time.Duration) bool { return s.apart && s.w.chance(200) }

func (s *server) Help(f func())          { s.elsewhere("a helper loads values", f) }
func (s *server) PostToClients(f func()) { s.elsewhere("another core answers", f) }

func (s *server) Compute(work, done func()) bool {
	s.elsewhere("a plan is made off the loop", func() {
		work()
		s.event(func() { s.node.Run(done) })
	})
	return true
}

// elsewhere runs f between some later turns, as another core might.
func (s *server) elsewhere(mark string, f func()) {
	s.w.mark(mark)
	s.w.after(s.w.spell(50*ms), func() {
		if !s.dead {
			f()
		}
	})
}

func (s *server) Now() time.Duration { return s.w.now }

// Time differs a little from server to server.
func (s *server) Time() uint64 {
	return uint64((24*time.Hour + s.w.now + time.Duration(s.id%4)*3*ms).Microseconds())
}

func (s *server) Reached(shard quorum.Shard, step reconfig.Step) {
	s.w.logf("%v shard %d: %s", s, shard, step)
	if s.w.mark(string(step)); step == reconfig.Forgot {
		s.w.failf("%v has an honest disk, and believes that it forgot shard %d", s, shard)
	}
}

func (s *server) Pressure() background.Pressure { return background.Pressure{Copied: uint64(s.w.now)} }

// These seeds have right clocks, room for everything, and no memory that outlives a process. Package sim has the rest.

func (*server) TimeConfirmed() bool                        { return true }
func (*server) TimeIsLowerBound() bool                     { return false }
func (*server) TimeOvertaken() uint64                      { return 0 }
func (*server) Busy(bool) bool                             { return false }
func (*server) OutOfRoom() bool                            { return false }
func (*server) HasRoomForRecord(int, bool) bool            { return true }
func (*server) RecordRate() int64                          { return 1 << 30 }
func (*server) CopiesThatFit() int                         { return 1 << 30 }
func (*server) KeepLogRecord(quorum.Shard, votelog.Record) {}
func (*server) SpacesChanged(*space.Table)                 {}
func (*server) Ended(engine.Outcome)                       {}
