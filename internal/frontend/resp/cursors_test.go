package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

func TestAClientEvictsOnlyItsOwnCursors(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var table cursors
		kept := func(n uint64) bool {
			_, ok := table.lookUp(fmt.Append(nil, n))
			return ok
		}
		modest := []uint64{table.number("modest", "a"), table.number("modest", "b")}
		first, last := table.number("greedy", "c"), uint64(0)
		for range 3 * maxCursors {
			last = table.number("greedy", "c")
		}
		if !kept(modest[0]) || !kept(modest[1]) || kept(first) || !kept(last) || len(table.named) != maxCursors {
			t.Errorf("of %d cursors, the modest client's are kept: %v, %v; the greedy one's first and last: %v, %v",
				len(table.named), kept(modest[0]), kept(modest[1]), kept(first), kept(last))
		}

		// Cursors that were given up long ago don't count against a client that is scanning now.
		time.Sleep(cursorLife + time.Second)
		first = table.number("later", "d")
		for range maxCursors - 1 {
			table.number("later", "d")
		}
		if !kept(first) || len(table.issued) != 1 {
			t.Errorf("%d owners are left, and the latest has its first cursor: %v", len(table.issued), kept(first))
		}
	})
}
