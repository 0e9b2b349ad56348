package planted

import (
	"strconv"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/sim"
)

// disasterBugs break each rule of recovery: the three of journal/eras.md, and that of reconfig/release.go.
var disasterBugs = []bug{
	{"gate: a merge compares tags across a recovery", "rescue/gate.go",
		"case page.Horizon.Recovered != 0:", "case true:\n\t\treturn 0"},
	{"heirs: they are not made equal", "rescue/merge.go",
		"done: m.Source == ", "done: m.Purpose == reconfig.ForLevelling || m.Source == "},
}

func TestDisasterBugsAreCaughtBySeeds(t *testing.T) {
	for _, b := range disasterBugs {
		t.Run(b.name, func(t *testing.T) {
			if b.apply(t); !*full && *rate == 0 {
				t.Skip("needs -full")
			}
			t.Parallel()
			b.requireSeedsCatch(t, "-first", strconv.Itoa(sim.FirstDisasterSeed))
		})
	}
}
