package sim

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A change to the core sends each seed another way, and then these show nothing. The journal names the commit to replay them at.
func TestTheSeedsThatFailedInTheLastSoak(t *testing.T) {
	bug := openbug.Expect(t, "two-seeds-fail")
	for seed, symptom := range map[uint64]string{930021876: "as a stand-in", 930047460: "fails with a majority healthy"} {
		switch err := Run(seed, nil).Err; {
		case err == nil:
		case strings.Contains(err.Error(), symptom):
			bug.Error(err)
		default:
			t.Error(err)
		}
	}
}
