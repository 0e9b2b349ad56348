package faults

import (
	"errors"
	"fmt"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestLongNamesTakeNothingFromASnapshotsValues(t *testing.T) {
	bug := openbug.Expect(t, "snapshot-within-limit-refused")
	g := startGameSpace(t)
	snapshot := func(nameBytes int) error {
		names := make([]string, 128)
		for i := range names {
			names[i] = fmt.Sprintf("{p}%0*d", nameBytes-len("{p}"), i)
			g.commit(client.Put(names[i], make([]byte, client.MaxValue/len(names))))
		}
		objects, err := g.game.Snapshot(bounded(t), names...)
		if err == nil && len(objects) != len(names) {
			t.Errorf("the snapshot has %d objects", len(objects))
		}
		return err
	}
	must(t, snapshot(20))
	if err := snapshot(250); errors.Is(err, client.ErrInvalid) {
		bug.Errorf("values that fit the limit are refused: %v", err)
	} else {
		must(t, err)
	}
}
