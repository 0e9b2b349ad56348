package node

import (
	"testing"
	"time"
)

func TestAFlowShowsEachLossOnce(t *testing.T) {
	const mb = 1 << 20
	type second struct {
		sent, received uint64 // the peer's count, and what has come since the last
		lacks          bool
	}
	for name, seconds := range map[string][]second{
		"values on their way":      {{0, 0, false}, {9 * mb, 8 * mb, false}, {18 * mb, 9 * mb, false}, {18 * mb, mb, false}},
		"a small loss":             {{0, 0, false}, {mb, mb - 1000, false}, {mb, 0, false}},
		"a loss":                   {{0, 0, false}, {9 * mb, mb, false}, {9 * mb, 0, true}, {9 * mb, 0, false}, {10 * mb, 0, false}, {10 * mb, 0, true}},
		"a loss after late values": {{0, 0, false}, {9 * mb, 0, false}, {9 * mb, 0, true}, {9 * mb, 9 * mb, false}, {10 * mb, 0, false}, {10 * mb, 0, true}},
		"a thin link":              {{0, 0, false}, {4 * mb, mb, false}, {8 * mb, mb, true}, {12 * mb, mb, false}, {16 * mb, mb, true}},
		"a restart here":           {{9 * mb, 0, true}, {9 * mb, 0, false}},
		"a restart there":          {{9 * mb, 9 * mb, false}, {mb, mb, false}, {2 * mb, 0, false}, {2 * mb, 0, true}},
		"an upgrade there":         {{0, 9 * mb, false}, {0, 9 * mb, false}, {mb, 0, false}, {mb, 0, true}},
	} {
		var f flow
		for i, s := range seconds {
			if f.received += s.received; f.lacks(s.sent, time.Duration(i+1)*time.Second) != s.lacks {
				t.Errorf("%s: lacks is %v in second %d", name, !s.lacks, i)
			}
		}
	}
}

func TestAPeersRestartMakesUpForNoLoss(t *testing.T) {
	var f flow
	for i, sent := range []uint64{0, 9 << 20, 9 << 20, 0, 0} {
		f.lacks(sent, time.Duration(i+1)*time.Second)
	}
	if f.shortfall() != 9<<20 {
		t.Errorf("the shortfall is %d", f.shortfall())
	}
}
