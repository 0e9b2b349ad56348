package conformance

import (
	"context"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// The servers of a cut-off region refuse each call a little before its deadline.
func TestShortDeadlinesLeaveACutOffRegion(t *testing.T) {
	bug := openbug.Expect(t, "short-deadlines-stay-in-cut-off-region")
	const deadline, patience = 300 * time.Millisecond, 15 * time.Second
	fakes := newFakes(t, nil, "a", "a", "a", "b")
	for _, f := range fakes[:3] {
		f.answerAll(func(request) *pb.Response {
			time.Sleep(deadline * 3 / 4)
			return unavailable()
		})
	}
	fakes[3].answerAll(func(request) *pb.Response { return found("1", 1) })
	db := must(client.Dial(t.Context(), fakes[0].self.Address))(t)
	defer db.Close()
	for began := time.Now(); db.Stats().Server.Region != "b"; {
		ctx, cancel := context.WithTimeout(t.Context(), deadline)
		_, err := db.Get(ctx, "x")
		cancel()
		if time.Since(began) > patience {
			bug.Errorf("after %v the client is still in its region: %v", patience, err)
			return
		}
	}
}
