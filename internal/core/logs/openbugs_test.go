package logs

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestARestoredLogGivesNoNumberTwice(t *testing.T) {
	bug := openbug.Expect(t, "log-numbers-reused")
	h := New(1)
	h.Append(1)
	saved := h
	h.Append(2)
	h.Append(3)
	given := h.Number(h.Last)
	if !h.Restore(saved, 2) {
		t.Fatal("the restore is refused")
	}
	if h.Append(4); h.Number(h.Last) <= given {
		bug.Errorf("a new entry has the number %d, which a reader that is at %d will pass over", h.Number(h.Last), given)
	}
}
