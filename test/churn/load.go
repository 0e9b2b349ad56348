package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/lab/recording"
	"github.com/theseus-mem/theseus/internal/wait"
)

const (
	opTimeout  = 5 * time.Second
	sweepWidth = 128
	maxValue   = 64 << 10
)

// load is even traffic over the objects, with its history.
type load struct {
	clients []*client.Client
	calls   *recording.Client
	failed  atomic.Int64
}

// newLoad returns once every object has been written.
func newLoad(ctx context.Context, target string) (*load, error) {
	l := &load{calls: recording.New(recording.Numbered("churn/"), valueSize)}
	for i := range *clients {
		db, err := client.Dial(ctx, target, client.WithRegion(region(i)))
		if err != nil {
			l.close()
			return nil, err
		}
		l.clients = append(l.clients, db)
	}
	if failed := l.sweep(history.Put); failed > 0 {
		log.Printf("%d first writes failed", failed)
	}
	return l, nil
}

func (l *load) close() {
	for _, db := range l.clients {
		db.Close()
	}
}

// sweep does the same to every object, and counts the failures.
func (l *load) sweep(kind history.Kind) (failed int64) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range sweepWidth {
		all.Go(func() {
			for i := next.Add(1) - 1; i < int64(*objects); i = next.Add(1) - 1 {
				l.do(kind, uint64(i))
			}
		})
	}
	all.Wait()
	return l.failed.Swap(0)
}

func (l *load) offer(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for next := time.Now(); *rate > 0 && wait.Sleep(ctx, time.Until(next)); {
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(*rate)))
		kind := history.Get
		if draw := rand.N(100); draw < 3 {
			kind = history.Delete
		} else if draw < 30 {
			kind = history.Put
		}
		all.Go(func() { l.do(kind, rand.Uint64N(uint64(*objects))) })
	}
}

// passThrough makes names that soon go, and that must leave nothing behind. They share a few places, since
// a shard keeps its tombstones until it has enough. Spread over all shards they would mount up for an hour.
func (l *load) passThrough(ctx context.Context) {
	for i := 0; *passing > 0 && wait.Sleep(ctx, time.Second/time.Duration(*passing)); i++ {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, opTimeout)
			defer cancel()
			db, name := l.clients[i%len(l.clients)], fmt.Sprintf("{passing%d}/%d", i%4, i)
			db.Put(ctx, name, []byte("x"), client.TTL(time.Second))
			if i%2 == 0 {
				db.Delete(ctx, name)
			}
		}()
	}
}

// valueSize is log-uniform from 1 KiB to maxValue.
func valueSize(id uint64) int {
	return int(1024 * math.Pow(maxValue/1024, float64(quorum.Mix(id))/math.MaxUint64))
}

func (l *load) do(kind history.Kind, object uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), opTimeout)
	defer cancel()
	i := rand.N(len(l.clients))
	_, err := l.calls.Do(ctx, recording.Caller{DB: l.clients[i], ID: uint32(i)}, kind, object)
	if err != nil && l.failed.Add(1) <= 100 {
		log.Printf("%v failed: %v", kind, err)
	}
}

// check reads everything back, and then checks the whole history.
func (l *load) check() error {
	failed := l.failed.Swap(0)
	unread := l.sweep(history.Get)
	h, err := l.calls.Check(history.Options{})
	log.Printf("%d operations, %d failed, %d objects unreadable, history valid: %t", len(h.Ops), failed, unread, err == nil)
	if unread > 0 {
		return errors.Join(err, errors.New("not everything could be read back"))
	}
	return err
}
