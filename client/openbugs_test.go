package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

func TestAPutDoesNotWaitForAnAppendToTheLogOfItsName(t *testing.T) {
	bug := openbug.Expect(t, "log-shares-queue-with-object")
	server := frontendtest.NewCluster(t).Add("a")
	held := make(chan func(api.Result), 1)
	server.Intercept(func(req api.Request, done func(api.Result)) {
		if req.Op == api.Put {
			server.Store.Do(req, done)
			return
		}
		held <- done
	})
	c := dial(t, server.Address)
	var appending sync.WaitGroup
	defer appending.Wait()
	appending.Go(func() { c.Append(withDeadline(t), "x", nil) })
	answer := <-held
	defer answer(api.Result{Receipt: &api.Receipt{Totals: []int64{1}}})
	put(t, c, "other", "v")
	if _, err := c.Put(within(t, 2*time.Second), "x", nil); err != nil {
		bug.Error(err)
	}
}

// No large request arrives in time, as on a thin link.
func TestASmallPutFollowsALargeUpdateThatEndedAsUnknown(t *testing.T) {
	bug := openbug.Expect(t, "withdrawal-resends-large-value")
	server := frontendtest.NewCluster(t).Add("a")
	server.Time.Store(uint64(time.Now().UnixMicro()))
	server.Intercept(func(req api.Request, done func(api.Result)) {
		if len(req.Value) > 1<<10 {
			done(api.Result{Err: api.ErrUnknown})
			return
		}
		server.Store.Do(req, done)
	})
	c := dial(t, server.Address)
	_, err := c.Put(within(t, 2*time.Second), "save", make([]byte, 100<<10), client.IfAbsent())
	if err == nil {
		t.Fatal("the large update succeeded")
	}
	if _, err := c.Put(within(t, 3*time.Second), "save", []byte("small")); err != nil {
		bug.Error(err)
	}
}

// Each request takes 10 ms, so the calls form a backlog as they do in an outage.
func TestOneClientsTransactsAreNotEachOthersRivals(t *testing.T) {
	bug := openbug.Expect(t, "transacts-never-recover-from-outage")
	const calls = 20
	server := frontendtest.NewCluster(t).Add("a")
	var commits atomic.Int64
	apply := func(req api.Request) api.Result {
		if req.Op == api.Snapshot {
			now := server.Apply(api.Request{Op: api.Get, Name: "x"})
			return api.Result{Receipt: &api.Receipt{Objects: []api.Object{{Name: "x", Version: now.Version, Sum: now.Sum}}}}
		}
		commits.Add(1)
		res := server.Apply(api.Request{Op: api.Put, Name: "x", If: api.IfVersion, Match: req.Steps[0].Request().Match})
		res.Receipt = &api.Receipt{}
		return res
	}
	server.Apply(api.Request{Op: api.Put, Name: "x"})
	server.Intercept(func(req api.Request, done func(api.Result)) {
		req = req.Clone()
		time.AfterFunc(10*time.Millisecond, func() { done(apply(req)) })
	})
	c := dial(t, server.Address)
	var all sync.WaitGroup
	for range calls {
		all.Go(func() {
			if _, err := c.Transact(within(t, 2*time.Minute), []string{"x"}, func(map[string]client.Object) ([]client.Step, error) {
				return []client.Step{client.Put("x", nil)}, nil
			}); err != nil {
				t.Error(err)
			}
		})
	}
	if all.Wait(); commits.Load() > calls {
		bug.Errorf("%d calls with no rival took %d commits", calls, commits.Load())
	}
}
