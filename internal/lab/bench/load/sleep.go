package load

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/theseus-mem/theseus/internal/lab/bench/link"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// shareOf is how many of the clients that a step concerns are this part's.
func (g *Generator) shareOf(step workload.Step, count int) int {
	switch step.Region() {
	case "":
		first, last := g.w.Slice(g.part, count)
		return last - first
	case g.part.Region:
		return count*(g.part.Index+1)/g.part.Of - count*g.part.Index/g.part.Of
	}
	return 0
}

// sleepers are this part's share of the clients that a step puts to sleep.
func (g *Generator) sleepers(step workload.Step) []*client {
	if step.Do != workload.Sleep {
		return nil
	}
	order := rand.New(rand.NewPCG(g.w.Seed, uint64(step.Number))).Perm(len(g.clients))
	var chosen []*client
	for _, i := range order[:min(g.shareOf(step, step.Count.Of(g.w.Clients)), len(order))] {
		chosen = append(chosen, g.clients[i])
	}
	return chosen
}

// sleep freezes a client halfway through a read or write of the most contended
// object. On waking it reads that object, where anything stale would show.
func (g *Generator) sleep(ctx context.Context, timeline workload.Timeline, step workload.Step, c *client) {
	if !timeline.Wait(ctx, step.At) || !c.sleepState.fallAsleep() {
		return
	}
	object, wakeAt := min(g.w.Objects, g.w.AllObjects()-1), min(step.At+step.For, g.w.Duration)
	var frozen sync.WaitGroup
	defer frozen.Wait()
	frozen.Go(func() {
		ctx, cancel := context.WithDeadline(ctx, timeline.Time(wakeAt).Add(opTimeout))
		defer cancel()
		if c.number%2 == 0 {
			g.keepUntimed(g.get(ctx, c, object))
		} else {
			g.keepUntimed(g.put(ctx, c, object, g.w.ValueBytes.Min))
		}
	})
	timeline.Wait(ctx, wakeAt)
	c.sleepState.wake()
	g.tally.countSleep(g.catchUp(ctx, timeline, step.Number, wakeAt, c, object))
}

// sleepState freezes everything that a client does with the network. The client's
// timers run on, as a frozen process finds on waking that they have. A nil sleepState
// belongs to a client that never sleeps.
type sleepState struct {
	mu       sync.Mutex
	woken    chan struct{} // closed on waking; nil while awake
	count    int           // of falling asleep and of waking, so odd while asleep
	attempts map[string]int
}

func (b *sleepState) fallAsleep() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.woken != nil {
		return false
	}
	b.woken, b.attempts = make(chan struct{}), map[string]int{}
	b.count++
	return true
}

func (b *sleepState) wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	close(b.woken)
	b.woken = nil
	b.count++
}

func (b *sleepState) sleeps() int {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.count
}

func (b *sleepState) asleep() bool { return b.sleeps()%2 == 1 }

func (b *sleepState) sleptSince(sleeps int) bool { return sleeps%2 == 1 || b.sleeps() != sleeps }

func (b *sleepState) awaitWaking() {
	b.mu.Lock()
	awake := b.woken
	b.mu.Unlock()
	if awake != nil {
		<-awake
	}
}

func (b *sleepState) countAttempt(address string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.attempts != nil {
		b.attempts[address]++
	}
}

func (b *sleepState) mostAttempts() (most int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range b.attempts {
		most = max(most, n)
	}
	return most
}

func (c *client) dial(ctx context.Context, over *workload.Link, address string) (net.Conn, error) {
	if c.sleepState == nil {
		return link.Dial(ctx, over, address)
	}
	c.sleepState.awaitWaking()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	c.sleepState.countAttempt(address)
	conn, err := link.Dial(ctx, over, address)
	if err != nil {
		return nil, err
	}
	return sleepyConn{conn, c.sleepState}, nil
}

type sleepyConn struct {
	net.Conn
	sleepState *sleepState
}

func (c sleepyConn) Write(p []byte) (int, error) {
	if !c.sleepState.asleep() {
		return c.Conn.Write(p)
	}
	half, err := c.Conn.Write(p[:len(p)/2])
	c.sleepState.awaitWaking()
	if err != nil {
		return half, err
	}
	rest, err := c.Conn.Write(p[half:])
	return half + rest, err
}

func (c sleepyConn) Read(p []byte) (int, error) {
	defer c.sleepState.awaitWaking()
	return c.Conn.Read(p)
}

func (c sleepyConn) Close() error {
	c.sleepState.awaitWaking()
	return c.Conn.Close()
}
