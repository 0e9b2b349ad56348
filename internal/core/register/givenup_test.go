package register

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/votelog"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// Server 2 ran on alone and voted, by a clock that has since gone back a minute. That vote has left its log.
// Then server 3 dies with the first attempt of a fresh write, which is retried at server 1.
func TestAVoteByATimeThatWasGivenUpFailsNoRetry(t *testing.T) {
	bug := openbug.Expect(t, "given-up-time-stays-in-vote-logs")
	for _, ranOn := range []bool{false, true} {
		c := newCast(t, 1, 2, 3)
		if survivor := c.copies[2]; ranOn {
			later := uint64(time.Minute.Microseconds())
			survivor.castVote(votelog.Proposal{Tag: Tag{Time: later}, Until: later})
			survivor.Log.ForgotUntil(later) // as its timer would
		}
		c.write(3, "v", first)
		retried := c.write(1, "v", retry)
		c.among(1, 2)
		switch {
		case retried.Result != nil && retried.Status == OK:
		case ranOn:
			bug.Errorf("a quorum is up and has lost none of the write's votes, but the retry has got to %+v", retried.Result)
		default:
			t.Fatalf("with no such vote, the retry has got to %+v", retried.Result)
		}
	}
}
