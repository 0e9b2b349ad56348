package sim

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// scene is a cluster without faults: three copies of one shard with one object,
// on servers 1 to 3. A message takes 5 ms and a sync 1 ms.
type scene struct{ *world }

var plain = mix{Replicas: 3, Servers: 3, Regions: 1, Shards: 1, Objects: 1, CopyRate: 1 << 20, Limits: limits.Default}

func play(t *testing.T, script func(scene)) {
	t.Helper()
	playWith(t, plain, script)
}

func playWith(t *testing.T, m mix, script func(scene)) {
	t.Helper()
	w := newWorld(1, nil)
	w.mix = m
	err := w.try(func() {
		w.bootstrap()
		w.runFor(5 * time.Second)
		script(scene{w})
		w.checkHistory()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// do runs an operation at a server, and what follows from it.
func (s scene) do(at quorum.ServerID, kind opKind) { s.doTo(s.objects[0], at, kind) }

func (s scene) doTo(o *object, at quorum.ServerID, kind opKind) {
	c := s.call(s.listener(at), kind, o, 5*time.Second, nil)
	for !c.ended {
		s.runFor(ms)
	}
	if c.status != register.OK {
		s.failf("%v ends as %s", c, statusNames[c.status])
	}
	s.runFor(50 * ms)
}

// swapOut replaces a server by a new one, and waits until it has been wiped.
func (s scene) swapOut(m *machine) {
	s.swap(m.proc)
	s.await(handoverLimit, func() string {
		if !m.gone {
			return m.String() + " has not drained"
		}
		return ""
	})
}
