package mesh

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rollback"
)

// A machine that is resumed from a snapshot has the same start as before, but its peer has seen that start get further.
func TestAResumedServerLearnsThatItHasGoneBack(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		dials     bool
		seen, now uint64
	}{{true, 0, 0}, {false, 0, 0}, {true, 5, 0}, {false, 5, 0}, {true, 5, 9}} {
		resumed := start(t)
		mark := resumed.cfg.Self.Lineage.Running()
		mark.Progress = tc.seen
		peer := start(t, join(resumed), func(c *Config) {
			c.Seen = func(quorum.ServerID) rollback.Mark { return mark }
		})
		converge(t, resumed, peer)
		from, to := peer, resumed
		if tc.dials {
			from, to = resumed, peer
		}
		resumed.progress.Store(tc.now) // commits that it has made since, and told to nobody
		eventually(t, "the handshake ends", func() bool {
			from.Send(to.id, LaneBulk, numbered(0), nil)
			return resumed.wasRefused(ErrForgotten) || len(to.got()) > 0
		})
		if resumed.wasRefused(ErrForgotten) != (tc.seen > 0) {
			t.Errorf("%+v is misjudged", tc)
		}
	}
}
