package native

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// cutOffMembership is that of a server which reaches no other region.
type cutOffMembership struct{ *membership }

func (cutOffMembership) CutOff() bool { return true }

func TestACutOffServerTellsItsClientsToMove(t *testing.T) {
	bug := openbug.Expect(t, "client-stays-in-cut-off-region")
	m := &membership{changed: make(chan struct{}), leaving: make(chan struct{})}
	m.members = []api.Member{m.Self(), {ID: "neighbour", Region: "a"}, {ID: "far", Region: "b"}}
	connected, cutOff := adviser{membership: m}, adviser{membership: cutOffMembership{m}}
	if connected.current().advice("a", 1).Move {
		t.Error("a server that reaches the others sends its clients away")
	}
	if advice := cutOff.current().advice("a", 1); !advice.Move {
		bug.Errorf("a server that can serve no call welcomes clients: %v", advice)
	}
}
