package gossip

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/mesh/netem"
)

// alone is a server that is never started.
func alone(t *testing.T, id quorum.ServerID) *Gossip {
	packets, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	network := netem.New("a", netem.Emulation{})
	g, err := New(Config{
		Self:    Member{ID: id, Region: "a", Address: packets.LocalAddr().String()},
		Packets: packets, Network: network, Logger: slog.New(slog.DiscardHandler), Changed: func() {},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Close)
	return g
}

// told is the state that the others would hear of.
func told(t *testing.T, g *Gossip) placement.State {
	s := g.current()
	s.publish()
	m, err := parseNode(s.list.LocalNode())
	if err != nil {
		t.Fatal(err)
	}
	return m.State
}

func TestStateThatMemberlistDroppedIsPublishedAgain(t *testing.T) {
	g := alone(t, 1)
	g.Update(func(self *Member) { self.State = placement.Leaving })
	g.current().NodeMeta(0) // an update that a denial of death then overtook
	if got := told(t, g); got != placement.Leaving {
		t.Errorf("the others are told %v", got)
	}
}

func TestTheTimeoutFollowsLateness(t *testing.T) {
	g := alone(t, 1)
	if g.noteLateness(5 * time.Millisecond); g.Starved() {
		t.Error("an ordinary delay counts as starvation")
	}
	if g.noteLateness(time.Minute); g.Timeout() != streamTimeout {
		t.Errorf("the timeout is %v after a pause", g.Timeout())
	}
	for range 10 * time.Second / timing.SlowPoll {
		g.noteLateness(0)
	}
	if g.Starved() {
		t.Error("a pause is remembered for over 10 s")
	}
}

// The list goes stale just before memberlist would have declared the death.
func TestTheLossOfTheOnlyPeerIsPassedOn(t *testing.T) {
	g, peer := alone(t, 1), Member{ID: 2, Address: "127.0.0.1:1"}
	s := g.current()
	s.others[peer.name()], s.heardAt = &peer, g.now()-2*staleAfter
	g.restartIfStale()
	if losses := string(g.current().LocalState(true)); !strings.Contains(losses, peer.Address) || strings.Contains(losses, "Dormant") {
		t.Errorf("a newcomer is told only of %s", losses)
	}
}

func TestAListFromBeforeAPauseIsNotDialled(t *testing.T) {
	g, peer, dials := alone(t, 1), Member{ID: 2, Address: "127.0.0.1:1"}, 0
	g.cfg.Dial = func(context.Context, string) (net.Conn, Member, error) {
		dials++
		return nil, Member{}, net.ErrClosed
	}
	expect := func(s *session, when string, want int) {
		dials = 0
		if _, err := s.DialAddressTimeout(memberlist.Address{Addr: peer.Address, Name: peer.name()}, time.Second); err == nil || dials != want {
			t.Errorf("%s, it dialled %d times: %v", when, dials, err)
		}
	}
	old := g.current()
	old.others[peer.name()], old.heardAt = &peer, g.now()-2*staleAfter
	expect(old, "on waking", 0)
	g.restartIfStale()
	expect(old, "once replaced", 0)
	expect(g.current(), "with a fresh list", 1)
}
