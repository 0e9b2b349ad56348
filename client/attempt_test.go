package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

// writes are the two kinds of write that a client retries.
var writes = map[string]func(*testing.T, *client.Client) error{
	"put": func(t *testing.T, c *client.Client) error {
		_, err := c.Put(within(t, 30*time.Second), "x", []byte("v"))
		return err
	},
	"delete": func(t *testing.T, c *client.Client) error { return c.Delete(within(t, 30*time.Second), "x") },
}

// pair returns a client of the first of two servers that both offer retries.
func pair(t *testing.T) (c *client.Client, first, second *frontendtest.Server) {
	cluster := frontendtest.NewCluster(t)
	first, second = cluster.Add("a"), cluster.Add("a")
	first.Time.Store(1e15)
	second.Time.Store(1e15)
	return dial(t, first.Address, client.WithServer(first.Address)), first, second
}

func TestAWriteInDoubtIsRetriedAtAnotherServer(t *testing.T) {
	for how, fault := range map[string]func(s *frontendtest.Server){
		"the server dies":        (*frontendtest.Server).Kill,
		"the server is impaired": func(s *frontendtest.Server) { s.Slow.Store(true) },
	} {
		for kind, write := range writes {
			t.Run(kind+" when "+how, func(t *testing.T) {
				t.Parallel()
				c, first, second := pair(t)
				attempts, release := make(chan api.Retry, 2), make(chan func(api.Result), 1)
				first.Intercept(func(req api.Request, done func(api.Result)) {
					attempts <- req.Retry
					release <- done
					go fault(first)
				})
				second.Intercept(func(req api.Request, done func(api.Result)) {
					attempts <- req.Retry
					done(api.Result{})
				})
				err := write(t, c)
				(<-release)(api.Result{})
				if err != nil {
					t.Fatal(err)
				}
				if a, b := <-attempts, <-attempts; a.From != 0 || b.ID != a.ID || b.Born != a.Born || b.From != a.Until || b.Until <= b.From {
					t.Errorf("%+v was followed by %+v", a, b)
				}
			})
		}
	}
}

func TestAWriteInDoubtStaysUnknown(t *testing.T) {
	for how, prepare := range map[string]func(t *testing.T, s *frontendtest.Server){
		"the next server offers no retries": func(t *testing.T, s *frontendtest.Server) {
			s.Time.Store(0)
			s.Intercept(func(_ api.Request, done func(api.Result)) {
				t.Error("the write was sent to a server that would apply it again")
				done(api.Result{})
			})
		},
		"the retry is denied": func(_ *testing.T, s *frontendtest.Server) {
			s.Intercept(func(_ api.Request, done func(api.Result)) { done(api.Result{Err: api.ErrDenied}) })
		},
	} {
		for kind, write := range writes {
			t.Run(kind+" when "+how, func(t *testing.T) {
				t.Parallel()
				c, first, second := pair(t)
				prepare(t, second)
				first.Intercept(func(_ api.Request, done func(api.Result)) {
					first.Kill()
					done(api.Result{})
				})
				wantKind(t, write(t, c), client.ErrUnknown)
			})
		}
	}
}

// An attempt that was refused may have left votes behind, which a later retry must not adopt.
func TestARefusedWriteStartsAfresh(t *testing.T) {
	c, first, _ := pair(t)
	attempts := make(chan api.Retry, 2)
	first.Intercept(func(req api.Request, done func(api.Result)) {
		if attempts <- req.Retry; len(attempts) == 1 {
			done(api.Result{Err: api.ErrUnavailable, Earliest: 2e15})
		} else {
			done(api.Result{})
		}
	})
	put(t, c, "x", "v")
	if a, b := <-attempts, <-attempts; b.ID == a.ID || b.From != 0 || b.Until <= 2e15 {
		t.Errorf("%+v was followed by %+v", a, b)
	}
}

// A stall makes many tag ranges run out at once, and the retry budget must not fail those writes.
func TestWritesThatOutlastTheirRangesAreRetriedOutsideTheBudget(t *testing.T) {
	c, first, _ := pair(t)
	var mu sync.Mutex
	attempts := map[string]int{}
	first.Intercept(func(req api.Request, done func(api.Result)) {
		mu.Lock()
		defer mu.Unlock()
		if attempts[req.Name]++; attempts[req.Name] <= 2 || req.Name == "never" {
			done(api.Result{Err: api.ErrUnavailable, Earliest: req.Retry.Until + 1})
		} else {
			done(api.Result{})
		}
	})
	var all sync.WaitGroup
	for i := range 100 {
		all.Go(func() {
			if _, err := c.Put(withDeadline(t), fmt.Sprint(i), []byte("v")); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()

	before, start := c.Stats().Retries, time.Now()
	for range 50 {
		all.Go(func() { _, _ = c.Put(withDeadline(t), "never", []byte("v")) })
	}
	all.Wait()
	if got, most := c.Stats().Retries-before, 2*50+15+int64(time.Since(start).Seconds()); got > most {
		t.Errorf("%d retries of writes that never succeed, want at most %d", got, most)
	}
}

// Far more calls are refused than the retry budget allows for.
func TestCallsThatASickServerRefusesAreAllMadeAgain(t *testing.T) {
	const calls = 40
	c, first, second := pair(t)
	arrived := make(chan func(api.Result), calls)
	first.Intercept(func(_ api.Request, done func(api.Result)) {
		if first.Sick.Load() {
			done(api.Result{Err: api.ErrUnavailable})
		} else {
			arrived <- done
		}
	})
	second.Intercept(func(_ api.Request, done func(api.Result)) { done(api.Result{}) })
	errs := make(chan error, calls)
	for i := range calls {
		go func() {
			_, err := c.Get(t.Context(), fmt.Sprint(i))
			errs <- err
		}()
	}
	frontendtest.Eventually(t, "every call to arrive", func() bool { return len(arrived)+len(errs) >= calls })
	for first.Sick.Store(true); len(arrived) > 0; {
		(<-arrived)(api.Result{Err: api.ErrUnavailable})
	}
	for range calls {
		if err := <-errs; err != nil {
			t.Fatal(err)
		}
	}
}
