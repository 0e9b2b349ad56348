package planted

import (
	"strconv"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/sim"
)

// disasterBugs break each rule of recovery: the three of journal/eras.md, and that of reconfig/release.go.
var disasterBugs = []bug{
	{"era: an heir doesn't record its recovery", "reconfig/force.go",
		"r.Horizon.Recovered = forced", "_ = forced"},
	{"era: a sequencer adopts a version from before a recovery", "update/prepare.go",
		"s.beforeRecovery(version.Tag)", "false"},
	{"era: an heir's empty vote log passes for complete", "reconfig/force.go",
		"s.copy.Log.ForgotUntil(", "s.copy.Log.NoteSeen("},
	{"gate: a merge compares tags across a recovery", "rescue/gate.go",
		"case page.Horizon.Recovered != 0:", "case true:\n\t\treturn 0"},
	{"heirs: they are not made equal", "rescue/merge.go",
		"done: m.Source == ", "done: m.Purpose == reconfig.ForLevelling || m.Source == "},
	{"heirs: lost servers keep their seats", "rescue/level.go",
		"\treturn heirs\n", "\treturn append(heirs, lost...)\n"},
	{"release: a warm-up is dropped unasked", "reconfig/release.go",
		"return lv.copy.Names() == 0", "return true"},
	{"release: a copy that was left out goes unsaved", "reconfig/overruled.go",
		"return sa.copy.Names() > 0 && ", "return false && "},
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
