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
	for peer, want := range map[Member]quorum.Set{
		{State: placement.Waiting}:             nil,
		{State: placement.Waiting, Cluster: 1}: {2},
		{State: placement.Live, Cluster: 1}:    {2},
	} {
		var dials atomic.Int32
		g := alone(t, 1)
		peer.ID, peer.Address = 2, "127.0.0.1:1"
		g.cfg.Dial = func(context.Context, string) (net.Conn, Member, error) {
			dials.Add(1)
			return nil, Member{}, net.ErrClosed
		}
		for i := range seeds {
			g.cfg.Join = append(g.cfg.Join, fmt.Sprint("127.0.0.1:", 10+i))
		}
		s := g.current()
		s.others[peer.name()], s.heardAt = &peer, g.now()+time.Hour // so that the list stays fresh
		if listed := g.Search(3, []string{"127.0.0.1:2"}); dials.Load() != 1+seeds || !slices.Equal(listed, want) {
			t.Errorf("beside %+v it dialled %d times, and reported %v", peer, dials.Load(), listed)
		}
	}
}
