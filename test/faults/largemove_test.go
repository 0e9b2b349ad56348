package faults

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

var worstOverCalm = regexp.MustCompile(`over calm, all +worst 5 s ([0-9.]+) times`)

// This is the first third of the benchmark big-move, with few objects and a light load.
func TestALargeMoveKeepsWithinThreeTimesCalm(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	bug := openbug.Expect(t, "large-move-raises-p99")
	args := []string{"bench", "big-move", "--scale", "0.1", "--sample", "5", "--duration", "40s", "--dir", t.TempDir()}
	for _, setting := range []string{
		"warmup_s=5", "objects=10000", "clients=400", "ops_per_s=2000", "hot.0.writes_per_s=100", "hot.0.reads_per_s=200", "hot.0.writers=10",
		`events=[{"do":"replace","at_s":20,"notice_s":40,"count":"all","target":"region:a"}]`,
	} {
		args = append(args, "--set", setting)
	}
	out, code := theseus(t, "", args...)
	worst := worstOverCalm.FindStringSubmatch(out)
	if code != 0 || worst == nil {
		t.Fatalf("the benchmark ended with %d:\n%s", code, out)
	}
	times, err := strconv.ParseFloat(worst[1], 64)
	must(t, err)
	if t.Log(worst[0]); times > 3 {
		bug.Errorf("for 5 s, p99 was %v times calm", times)
	}
}
