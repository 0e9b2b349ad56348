package sim

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// A change to the core sends each seed another way, and then these show nothing. The journal names the commit to replay them at.
func TestTheSeedsThatFailedInTheLastSoak(t *testing.T) {
	bug := openbug.Expect(t, "three-seeds-fail")
	for seed, symptom := range map[uint64]string{1300060620: "has not been overwritten", 1300062840: "still has a damaged value", 1300036228: "lostOpenProposal"} {
		switch err := Run(seed, nil).Err; {
		case err == nil:
		case strings.Contains(err.Error(), symptom):
			bug.Error(err)
		default:
			t.Error(err)
		}
	}
}
