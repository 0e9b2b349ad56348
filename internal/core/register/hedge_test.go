package register

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// hedgedReads makes reads that are all overdue, and counts those that may ask server 3 too.
// Server 2, the nearest, answers in the end unless it is dead.
func hedgedReads(reads int, dead bool) (hedged int) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3)})
	for range reads {
		op := &operation{object: s.activate("k"), deadline: time.Hour}
		s.begin(op)
		answering := quorum.ServerID(2)
		if s.mayHedge(op) {
			s.resend(op)
			if hedged++; dead {
				answering = 3
			}
		}
		s.hear(answering, Message{Kind: Answer, Round: op.round, ConfigRange: always})
	}
	return hedged
}

func TestOnlyUselessHedgesAreRationed(t *testing.T) {
	const reads = 10_000
	if n := hedgedReads(reads, false); n > hedgeBurst+reads/hedgeCost+1 {
		t.Errorf("%d of %d reads were hedged in vain", n, reads)
	}
	if n := hedgedReads(reads, true); n != reads {
		t.Errorf("only %d of %d reads were hedged around a dead member", n, reads)
	}
}

func TestAnOverdueQueryNamesTheMemberThatHasNotAnswered(t *testing.T) {
	s := newStage(quorum.View{Current: config(1, 1, 2, 3, 4, 5)})
	s.Read("k", Tag{}, time.Hour, func(Result) {})
	s.hear(2, Message{Kind: Answer, Round: s.sent[0].Round, ConfigRange: always})
	if s.objects.find("k").open[0].timedOut(); !slices.Equal(s.unanswered, quorum.Set{3}) {
		t.Errorf("it names %v", s.unanswered)
	}
}
