package planted

import (
	"strconv"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/sim"
)

// logBugs must be caught by the seeds that have logs.
var logBugs = []bug{
	{"a new sequencer doesn't go on with a sweep", "update/ledger.go", "\t\tl.noteHeads(c)\n", ""},
	{"a deleted log's head goes before its entries", "update/log.go", "h.Exists() || h.Unswept()", "h.Exists()"},
	{"a new log has the indexes of the one before", "update/log.go", "logs.New(d.revision)", "logs.New(0)"},
	{"a head moves past an entry that never expires", "logs/head.go", "cmp.Or(expires, math.MaxUint64)", "cmp.Or(expires, math.MaxUint8)"},
	{"a reader passes over a gap", "../api/log.go", " && found[n].Number == first+int64(n)", ""},
	{"a reader goes on in the next log of that name", "../api/log.go", "r.ID == s.ID() && ", ""},
}

func TestBugsOfLogsAreCaught(t *testing.T) {
	for _, b := range logBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full {
				t.Skip("needs -full")
			}
			t.Parallel()
			out, _ := command(b.build(t), "-first", strconv.Itoa(sim.FirstLogSeed), "-seeds", strconv.Itoa(budget/4)).CombinedOutput()
			catch := catchLine.FindSubmatch(out)
			if catch == nil {
				t.Fatalf("not caught: %s", out)
			}
			t.Logf("%.200s", catch[0])
			requirePassesWithoutBug(t, string(catch[1]))
		})
	}
}
