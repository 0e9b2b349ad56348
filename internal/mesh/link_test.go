package mesh

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/mesh/frame"
)

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "a-b=20")
	a.progress.Store(41)
	noise := make([]byte, MaxFrame)
	rand.Read(noise)
	sizes := []int{0, 1, 248, 249, 512, 513, 5000, 64 << 10, 96 << 10, 2 << 20, MaxFrame - 8, 3}
	for i, size := range sizes {
		if !a.Send(b.id, LaneValue, numbered(i), noise[:size]) {
			t.Fatalf("frame %d was not sent", i)
		}
	}
	expectSequence(t, b, len(sizes))
	for i, r := range b.got() {
		if !bytes.Equal(r.frame[8:], noise[:sizes[i]]) || r.progress != 41 || r.from.ID != a.id {
			t.Errorf("frame %d: %d bytes from %v at progress %d", i, len(r.frame), r.from.ID, r.progress)
		}
	}
	b.Send(a.id, LaneValue, numbered(0), nil)
	expectSequence(t, a, 1)
	if s := a.Stats(); s.Links > 2 || s.SentAcrossRegions < MaxFrame || s.SentInRegion != 0 || s.Dropped != 0 {
		t.Errorf("stats: %+v", s)
	}
	if a.Send(b.id, LaneValue, numbered(0), noise) || a.Send(12345, LaneTag, nil, nil) || a.Send(a.id, LaneTag, nil, nil) {
		t.Error("sent an oversized frame, or one to nobody")
	}
}

func TestSimultaneousDialsMergeWithoutLossOrReordering(t *testing.T) {
	t.Parallel()
	a := start(t, in("a", "a-b=40", 20*time.Millisecond))
	b := start(t, in("b", "a-b=40", 20*time.Millisecond), join(a))
	converge(t, a, b)
	sent, most := 0, 0
	eventually(t, "four links become two", func() bool {
		for range 20 {
			a.Send(b.id, LaneTag, numbered(sent), nil)
			b.Send(a.id, LaneTag, numbered(sent), nil)
			sent++
		}
		most = max(most, a.Stats().Links)
		return most == 4 && a.Stats().Links == 2 && b.Stats().Links == 2
	})
	expectSequence(t, a, sent)
	expectSequence(t, b, sent)
}

func TestWhatPiledUpInALongFreezeIsDropped(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "a-b=20")
	a.Send(b.id, LaneTag, numbered(0), nil)
	expectSequence(t, b, 1)
	b.Send(a.id, LaneTag, numbered(0), nil)
	expectSequence(t, a, 1)
	b.ticker.due.Store(int64(b.now() - 2*timing.Gossip))
	a.Send(b.id, LaneTag, []byte("stale"), nil)
	eventually(t, "frames flow again", func() bool {
		a.Send(b.id, LaneTag, []byte("fresh"), nil)
		return len(b.got()) > 1
	})
	if got := b.got()[1].frame; string(got) != "fresh" {
		t.Errorf("got %q", got)
	}
}

func TestIdleLinksCloseQuietlyAndReopen(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "a-b=20")
	linkUp(t, a, b)
	p := a.peer(b.id)
	p.mu.Lock()
	for i := range p.lanes {
		p.lanes[i].usedAt = -idleAfter
	}
	p.mu.Unlock()
	eventually(t, "the links close", func() bool { return a.Stats().Links+b.Stats().Links == 0 })
	if info := a.Peer(b.id); info.Suspect || info.RTT == 0 || b.Peer(a.id).Suspect {
		t.Errorf("after an idle close: %+v", info)
	}
	b.Send(a.id, LaneBulk, numbered(0), nil)
	expectSequence(t, a, 1)
}

func TestSetClusterShakesHandsAgainAndLosesNothing(t *testing.T) {
	t.Parallel()
	a := start(t, inCluster(0))
	b := start(t, inCluster(0), join(a))
	converge(t, a, b)
	linkUp(t, a, b)
	a.Send(b.id, LaneTag, numbered(0), nil)
	b.AllowCluster(5) // as a founder does when it votes
	a.SetCluster(5)
	a.Send(b.id, LaneTag, numbered(1), nil)
	expectSequence(t, b, 2)
	if got := b.got(); got[0].from.Cluster != 0 || got[1].from.Cluster != 5 {
		t.Errorf("frames came from %+v", got)
	}
	eventually(t, "b admits a anew", func() bool {
		return locked(b, func() bool { return slices.ContainsFunc(b.admitted, func(h Hello) bool { return h.Cluster == 5 }) })
	})
	b.SetCluster(6)
	eventually(t, "they part", func() bool { return b.wasRefused(ErrForeign) && a.Stats().Links == 0 && !a.sees(b) })
}

func (n *node) wasRefused(kind error) bool {
	return locked(n, func() bool {
		return slices.ContainsFunc(n.refused, func(err error) bool { return errors.Is(err, kind) })
	})
}

func TestEitherEndMayRefuse(t *testing.T) {
	t.Parallel()
	for _, diallerRefuses := range []bool{false, true} {
		a, b := pair(t, "")
		judge, judged := b, a
		if diallerRefuses {
			judge, judged = a, b
		}
		locked(judge, func() error { judge.refusing = ErrForgotten; return nil })
		a.Send(b.id, LaneTag, numbered(99), nil)
		eventually(t, "the refusal is told", func() bool { return judged.wasRefused(ErrForgotten) && a.Stats().Dropped == 1 })
		if a.Send(b.id, LaneTag, numbered(99), nil) || !a.Peer(b.id).Suspect || len(b.Linked()) > 0 {
			t.Error("a refused link is in use")
		}
		locked(judge, func() error { judge.refusing = nil; return nil })
		eventually(t, "the link opens by itself", func() bool { return !a.Peer(b.id).Suspect })
		a.Send(b.id, LaneTag, numbered(0), nil)
		expectSequence(t, b, 1)
	}
}

// impersonate shakes hands as a server that gossip has never heard of.
func impersonate(t *testing.T, target *node, change func(*greeting)) (net.Conn, greeting) {
	t.Helper()
	m := prepare(t).Mesh
	ours := m.greeting(stepHello)
	ours.Want = target.id
	change(&ours)
	h, answer, err := m.dialAndGreet(t.Context(), target.address, firstByteLink, ours)
	if err != nil {
		t.Fatal(err)
	}
	ours.Step = stepVerdict
	_ = h.send(ours) // it may have hung up
	return h.conn, answer
}

func TestStrangersAtThePort(t *testing.T) {
	t.Parallel()
	firstBytes := make(chan []byte)
	a := start(t, func(c *Config) {
		c.Clients = func(conn net.Conn) {
			defer conn.Close()
			b, _ := io.ReadAll(conn)
			firstBytes <- b
		}
	})
	for _, says := range []string{"", "\x16junk", "L\xff\xff", "Client"} {
		conn, err := net.Dial("tcp", a.address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if says != "" { // the silent one stays, and must hold nobody up
			conn.Write([]byte(says))
			conn.Close()
		}
	}
	if got := <-firstBytes; string(got) != "Client" {
		t.Errorf("the client's handler read %q", got)
	}
	if _, answer := impersonate(t, a, func(g *greeting) { g.Version, g.Oldest = wireVersion+2, wireVersion+1 }); answer.Refusal != "version" {
		t.Errorf("a future version got %+v", answer)
	}
	if _, answer := impersonate(t, a, func(g *greeting) { g.Want++ }); answer.Refusal == "" {
		t.Errorf("a call for another server got %+v", answer)
	}

	var stranger quorum.ServerID
	conn, _ := impersonate(t, a, func(g *greeting) { stranger = g.Hello.ID })
	conn.Write(frame.Checked.Append(nil, kindData, numbered(0)))
	expectSequence(t, a, 1)
	if !a.Send(stranger, LaneTag, nil, nil) {
		t.Error("cannot answer a server that gossip does not know")
	}
	damaged := frame.Checked.Append(nil, kindData, numbered(1))
	damaged[len(damaged)-1] ^= 4
	conn.Write(frame.Checked.Append(damaged, kindData, numbered(2)))
	eventually(t, "the damaged link goes", func() bool { return a.Stats().Links == 0 })
	expectSequence(t, a, 1)
}

func TestNewBootReplacesOldLinks(t *testing.T) {
	t.Parallel()
	a, old := pair(t, "")
	linkUp(t, a, old)
	locked(old, func() error { old.refusing = errRefused; return nil })
	fresh := start(t, restartOf(old), join(a))
	converge(t, a, fresh)
	linkUp(t, fresh, a)
	eventually(t, "the old boot's links close", func() bool { return old.Stats().Links == 0 })
	a.Send(old.id, LaneTag, numbered(0), nil)
	expectSequence(t, fresh, 1)
}

func TestBlackHole(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "a-b=40")
	linkUp(t, a, b)
	b.SetFaults(Faults{Isolated: true})
	changes := a.changes.Load()
	eventually(t, "b is suspect", func() bool {
		a.Send(b.id, LaneTag, numbered(99), nil)
		return a.Peer(b.id).Suspect && a.changes.Load() > changes
	})
	body, sent := make([]byte, 1<<20), 0
	for ; b.Send(a.id, LaneValue, nil, body); sent++ {
		if sent > maxInFlight/len(body) {
			t.Fatal("the queue has no bound")
		}
	}
	eventually(t, "the backlog shows", func() bool { return b.Backlog(a.id, LaneValue) >= maxBacklog-len(body) })
	eventually(t, "both give up", func() bool { return a.Stats().Links+b.Stats().Links == 0 && !a.sees(b) && !b.sees(a) })
	if len(a.got())+len(b.got()) > 0 || b.Stats().Dropped < uint64(sent) {
		t.Errorf("frames crossed a black hole, or went uncounted: %+v", b.Stats())
	}
	b.SetFaults(Faults{Isolated: true, Except: []quorum.ServerID{a.id}})
	converge(t, a, b)
	eventually(t, "b can be sent to", func() bool { return a.Send(b.id, LaneTag, numbered(0), nil) })
	expectSequence(t, b, 1)
}

func TestLeaveLetsFramesOut(t *testing.T) {
	t.Parallel()
	a, b := pair(t, "a-b=200")
	linkUp(t, a, b)
	a.Send(b.id, LaneValue, numbered(0), nil)
	a.Leave(context.Background())
	a.Close()
	expectSequence(t, b, 1)
	converge(t, b)
}
