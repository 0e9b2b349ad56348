package conformance

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Once healed, the fake serves everything but withdrawals, which need a member that is dead.
func TestOldUnknownPutsHoldUpNoOtherName(t *testing.T) {
	bug := openbug.Expect(t, "unknown-puts-stop-all-writes")
	f := newFakes(t, nil, "a")[0]
	f.withdraws.Store(true)
	var healed atomic.Bool
	f.answerAll(func(r request) *pb.Response {
		switch {
		case r.Retry.GetWithdraw():
			return inDoubt()
		case healed.Load():
			return applied(1)
		case r.Retry.GetFrom() != 0:
			return &pb.Response{Code: pb.Code_CODE_DENIED} // ends the call at once, still in doubt
		}
		return inDoubt()
	})
	db := must(client.Dial(t.Context(), f.self.Address))(t)
	defer db.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*waitLimit)
	defer cancel()
	for round, count := range []int{8, 8, 8, 9} {
		var puts sync.WaitGroup
		for i := range count {
			puts.Go(func() {
				if _, err := db.Put(ctx, fmt.Sprint(round, "/", i), make([]byte, client.MaxValue)); !errors.Is(err, client.ErrUnknown) {
					t.Errorf("a put in doubt ended with %v", err)
				}
			})
		}
		puts.Wait()
	}
	time.Sleep(11 * time.Second) // until they are too old to finish
	healed.Store(true)
	if _, err := db.Put(t.Context(), "other", nil); errors.Is(err, client.ErrUnavailable) {
		bug.Errorf("a quorum serves, but a put of a new name fails: %v", err)
	} else {
		check(t, err)
	}
}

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
