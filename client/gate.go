package client

import (
	"errors"
	"sync"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// gate limits the requests of one GetMany, whose answers may be large. They wait here with their places in the order taken.
type gate struct {
	mu             sync.Mutex
	freed          sync.Cond
	running, width int
	most           int // that width may reach. Refusals lower it
	largest        int // of the answers so far, in bytes
	answers        int
	began          time.Time
}

type gateKey struct{}

func newGate() *gate {
	g := &gate{width: firstReads, most: maxReads, began: time.Now()}
	g.freed.L = &g.mu
	return g
}

// read sends a request when there is room, and once more if it is refused. A refusal that widening may have caused only ends that.
func (g *gate) read(send func() (*pb.Response, error)) (res *pb.Response, err error) {
	for tries := 2; tries > 0; {
		g.mu.Lock()
		for g.running >= g.width {
			g.freed.Wait()
		}
		wide := g.width > firstReads
		if g.running++; g.running < g.width {
			g.freed.Signal()
		}
		g.mu.Unlock()

		res, err = send()

		g.mu.Lock()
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
