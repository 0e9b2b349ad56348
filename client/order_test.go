package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/lab/recording"
)

// The server shuffles requests and answers, and refuses or loses some. Callers give up at random moments.
func TestCallsKeepTheirOrderWhateverBefallsThem(t *testing.T) {
	cluster := frontendtest.NewCluster(t)
	s := cluster.Add("a")
	soon := func(f func()) { time.AfterFunc(rand.N(time.Millisecond), f) }
	s.Intercept(func(req api.Request, done func(api.Result)) {
		soon(func() {
			res := api.Result{Err: api.ErrUnavailable}
			if fate := rand.N(20); fate > 0 {
				if res = cluster.Store.Apply(req); fate == 1 {
					res = api.Result{Err: api.ErrUnknown}
				}
			}
			soon(func() { done(res) })
		})
	})
	record := recording.New(recording.Numbered("x"), func(uint64) int { return recording.MinSize })
	kinds := []history.Kind{history.Get, history.Get, history.Get, history.Put, history.Put, history.Put, history.Delete, history.Create}
	var all sync.WaitGroup
	for id := range uint32(2) {
		by := recording.Caller{DB: dial(t, s.Address), ID: id}
		all.Go(func() {
			for i := range uint64(3000) {
				time.Sleep(rand.N(200 * time.Microsecond))
				all.Add(1)
				client.Go(within(t, rand.N(50*time.Millisecond)), func(ctx context.Context) {
					defer all.Done()
					record.Do(ctx, by, kinds[rand.N(len(kinds))], i/100)
				})
			}
		})
	}
	all.Wait()
	if _, err := record.Check(history.Options{CallOrder: true}); err != nil {
		t.Error(err)
	}
}

func TestAMergedWriteOutlastsALaterCallThatGivesUp(t *testing.T) {
	cluster := frontendtest.NewCluster(t)
	s := cluster.Add("a")
	c := dial(t, s.Address)
	held := make(chan func(), 16)
	s.Intercept(func(req api.Request, done func(api.Result)) {
		held <- func() { done(cluster.Store.Apply(req)) }
	})
	put := func(ctx context.Context) <-chan error {
		ended := make(chan error, 1)
		client.Go(ctx, func(ctx context.Context) {
			_, err := c.Put(ctx, "x", []byte("v"))
			ended <- err
		})
		return ended
	}
	short, giveUp := context.WithCancel(t.Context())
	put(t.Context())
	patient, hasty := put(t.Context()), put(short)
	(<-held)()
	answerMerged := <-held
	giveUp()
	if err := <-hasty; !errors.Is(err, client.ErrUnknown) {
		t.Errorf("the put that gave up: %v", err)
	}
	answerMerged()
	if err := <-patient; err != nil {
		t.Errorf("the patient put: %v", err)
	}
}
