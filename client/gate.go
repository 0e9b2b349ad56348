package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/wait"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// gatedReads counts and paces for all of a client's gates.
type gatedReads struct {
	running atomic.Int32
	rate    atomic.Uint32 // the token's requests a second, or zero for any number

	mu     sync.Mutex
	paidAt time.Time // when the rate will have paid for the reads so far
}

// pace waits until the token allows another read. Like a server, it allows a second's worth at once.
func (a *gatedReads) pace(ctx context.Context) {
	rate := time.Duration(a.rate.Load())
	if rate == 0 {
		return
	}
	cost := time.Second * 100 / (rate * readRatePercent)
	if early := a.charge(cost) - time.Second; early > 0 && !wait.Sleep(ctx, early) {
		a.charge(-cost)
	}
}

func (a *gatedReads) charge(cost time.Duration) (owed time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	owed = max(a.paidAt.Sub(now), 0) + cost
	a.paidAt = now.Add(owed)
	return owed
}

// gate limits the requests of one GetMany. They wait here with their places in the order taken.
type gate struct {
	mu             sync.Mutex
	freed          sync.Cond
	running, width int
	most           int // that width may reach. Refusals lower it
	largest        int // of the answers so far, in bytes
	answers        int
	began          time.Time
	all            *gatedReads
}

func (g *gate) hasRoom() bool {
	return g.running < g.width && (g.running < firstReads || g.all.running.Load() < maxReads)
}

type gateKey struct{}

// read sends a request when there is room, and once more if it is refused. A refusal that widening may have caused only ends that.
func (g *gate) read(ctx context.Context, send func() (*pb.Response, error)) (res *pb.Response, err error) {
	for tries := 2; tries > 0; {
		g.mu.Lock()
		for !g.hasRoom() {
			g.freed.Wait()
		}
		wide := g.all.running.Add(1) > firstReads && g.most > firstReads
		if g.running++; g.hasRoom() {
			g.freed.Signal()
		}
		g.mu.Unlock()

		g.all.pace(ctx)
		res, err = send()

		g.mu.Lock()
		g.all.running.Add(-1)
		switch g.running--; {
		case !errors.Is(err, ErrUnavailable):
			g.answers, tries = g.answers+1, 0
		case wide:
			g.most = min(g.most, firstReads)
		default:
			g.most, tries = readsAfterRefusal, tries-1
		}
		g.largest = max(g.largest, len(res.GetValue()), 1)
		carried := int(min(time.Duration(g.answers)*maxReadBacklog/max(time.Since(g.began), 1), maxReads))
		g.width = min(max(firstReads, min(maxReadBytes/g.largest, carried)), g.most)
		g.freed.Signal()
		g.mu.Unlock()
	}
	return res, err
}
