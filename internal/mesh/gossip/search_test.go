package gossip

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

func TestASearchTriesEverySeed(t *testing.T) {
	const seeds = 2 * maxSearches
	for state, want := range map[placement.State]struct {
		dials int32
		live  quorum.Set
	}{placement.Waiting: {1 + seeds, nil}, placement.Live: {1 + seeds, quorum.Set{2}}} {
		var dials atomic.Int32
		g, peer := alone(t, 1), Member{ID: 2, Address: "127.0.0.1:1", State: state}
		g.cfg.Dial = func(context.Context, string) (net.Conn, Member, error) {
			dials.Add(1)
			return nil, Member{}, net.ErrClosed
		}
		for i := range seeds {
			g.cfg.Join = append(g.cfg.Join, fmt.Sprint("127.0.0.1:", 10+i))
		}
		s := g.current()
		s.others[peer.name()], s.heardAt = peer, g.now()+time.Hour // so that the list stays fresh
		if live := g.Search(3, []string{"127.0.0.1:2"}); dials.Load() != want.dials || !slices.Equal(live, want.live) {
			t.Errorf("beside a server in state %v it dialled %d times, and reported %v", state, dials.Load(), live)
		}
	}
}
