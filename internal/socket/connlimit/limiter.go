package connlimit

import (
	"container/list"
	"context"
	"net/netip"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/theseus-mem/theseus/internal/wait"
)

const (
	// maxWaiting bounds the silent and queued connections.
	maxWaiting = 16 << 10
	// slots bounds the handshakes under way. One that fails keeps its slot until its grace
	// is over, so callers with no token get at most slots/grace handshakes a second.
	slots = 512
	// grace is several round trips from anywhere. Only after it can a handshake be evicted.
	grace = time.Second
	// timeout is the longest that a handshake may take. A connection that has waited as long for one is
	// closed too, but only so many a second: each would be back at once.
	timeout           = 20 * time.Second
	timeoutsPerSecond = 16
	timeoutBurst      = 256
	// A queued connection counts as more, since it comes back to take a recent caller's turn.
	queuedTimeoutCost = 16

	// maxFirstBytes is what a caller may send before it has been answered. A TLS ClientHello
	// has about 2 KB. maxPieces bounds the wake-ups that those bytes may cause.
	maxFirstBytes = 4 << 10
	maxPieces     = 16
	// maxHandshakeBytes covers a ClientHello, the largest HTTP header or hello, and the
	// rest of the TLS record in which that ends.
	maxHandshakeBytes = 40 << 10

	// acceptsPerSecond is for each core and all ports together.
	acceptsPerSecond = 4000

	// maxReserve is the descriptors that are kept for the store and for peers, if that
	// is no more than half of them. The store opens about 1,300 files at most.
	maxReserve = 4096
	// maxPeerSources bounds the addresses that are remembered as other servers'.
	maxPeerSources = 4096
)

// cores is what the process was given, before the server adds a processor for its event loop.
var cores = runtime.GOMAXPROCS(0)

// class orders connections by what is known of their source address. A lower class gets
// slots first and is evicted last, so a flood from a few addresses delays only those.
type class uint8

const (
	peerSource  class = iota // another server has authenticated from it
	lightSource              // it has few connections that are not admitted
	heavySource
	classes

	maxLight = 16 // connections from one source that are not admitted
)

// Stats are a Limiter's counts at one moment.
type Stats struct {
	Unauthenticated, Clients, MaxClients int
	Dropped                              uint64 // before they had authenticated, ever
}

// Limiter is safe for concurrent use.
type Limiter struct {
	secured bool
	life    context.Context
	stop    context.CancelFunc
	news    wait.Signal // tells dispatch that a connection was queued or a slot freed
	poller  *poller     // nil unless secured
	accepts *rate.Limiter

	mu          sync.Mutex
	waiting     [classes]list.List // silent and queued connections, oldest first
	queue       [classes]queue
	handshaking list.List // oldest first
	penalties   int       // slots still held for handshakes that failed; with handshaking, at most slots
	credit      [classes]credit
	patience    patience
	sources     map[netip.Addr]int // connections that are not admitted
	peers       map[netip.Addr]bool
	stats       Stats
}

// New returns a Limiter, which must be closed. secured says whether callers need credentials.
func New(secured bool) (_ *Limiter, err error) {
	l := &Limiter{
		secured: secured, news: wait.NewSignal(),
		accepts: rate.NewLimiter(rate.Limit(acceptsPerSecond*cores), 64),
		sources: map[netip.Addr]int{}, peers: map[netip.Addr]bool{},
	}
	if secured {
		if l.poller, err = newPoller(); err != nil {
			return nil, err
		}
	}
	l.life, l.stop = context.WithCancel(context.Background())
	if secured {
		l.credit = fullCredit(time.Now())
		go l.dispatch()
		go l.expireWaiting()
	}
	return l, nil
}

// Close stops handing out slots. Listeners are closed separately.
func (l *Limiter) Close() {
	if l.stop(); l.secured {
		l.poller.close()
	}
}

// Stats returns the current counts.
func (l *Limiter) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	stats := l.stats
	stats.MaxClients = l.maxClients()
	return stats
}

// descriptorLimit is asked for each time, as it can change while the process runs.
func descriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024
	}
	return int(min(limit.Cur, 1<<30))
}

// budget is the descriptors that clients and unauthenticated connections may hold together.
func (l *Limiter) budget() int {
	limit := descriptorLimit()
	return limit - min(limit/2, maxReserve)
}

// maxClients leaves part of the budget to connections that have yet to say who they are,
// since other servers are among those.
func (l *Limiter) maxClients() int { return l.budget() * 7 / 8 }

// add takes in a connection that has just been accepted.
func (l *Limiter) add(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stats.Unauthenticated++
	l.sources[c.source]++
	switch count := l.sources[c.source]; {
	case l.peers[c.source] && count <= 4*maxLight:
		c.class = peerSource
	case count <= maxLight:
		c.class = lightSource
	default:
		c.class = heavySource
	}
	c.inPool = l.waiting[c.class].PushBack(c)
	if !l.secured {
		return
	}
	c.accepted = time.Now()
	if !l.poller.watch(c) {
		l.enqueue(c)
	}
}

// excess returns a connection that must go for the rest to fit, or nil if they do.
func (l *Limiter) excess() *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stats.Unauthenticated <= min(maxWaiting, l.budget()-l.stats.Clients) {
		return nil
	}
	pools := []*list.List{&l.waiting[heavySource], &l.waiting[lightSource], &l.waiting[peerSource], &l.handshaking}
	if l.handshaking.Len() > l.stats.Unauthenticated/2 { // with few descriptors, leave room to wait
		pools = pools[len(pools)-1:]
	}
	for _, pool := range pools {
		if oldest := pool.Front(); oldest != nil {
			return oldest.Value.(*Conn)
		}
	}
	return nil
}

// waitingAt lists a port's silent and queued connections.
func (l *Limiter) waitingAt(port *listener) (found []*Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for class := range l.waiting {
		for e := l.waiting[class].Front(); e != nil; e = e.Next() {
			if c := e.Value.(*Conn); c.port == port {
				found = append(found, c)
			}
		}
	}
	return found
}

// enqueue needs l.mu, as do the next three.
func (l *Limiter) enqueue(c *Conn) {
	if c.state == silent {
		c.state = queued
		l.queue[c.class].push(c, time.Now())
		l.credit[c.class].earn(creditPerArrival)
		l.news.Wake()
	}
}

// unlink takes a connection that is not admitted out of every list.
func (l *Limiter) unlink(c *Conn) {
	if c.state == handshaking {
		l.handshaking.Remove(c.inPool)
		l.news.Wake()
		return
	}
	if l.secured {
		l.poller.forget(c)
	}
	l.waiting[c.class].Remove(c.inPool)
	if c.state == queued {
		l.queue[c.class].remove(c)
	}
}

// settle ends a connection's time as an unauthenticated one.
func (l *Limiter) settle(c *Conn, next state) {
	if c.state == handshaking && next != closed {
		if l.credit[c.class].earn(creditPerSuccess); c.class == heavySource {
			l.patience.noteSuccess(time.Since(c.granted), time.Now())
		}
	}
	l.unlink(c)
	l.stats.Unauthenticated--
	if l.sources[c.source]--; l.sources[c.source] == 0 {
		delete(l.sources, c.source)
	}
	if c.expiry != nil {
		c.expiry.Stop()
	}
	c.state, c.inPool, c.inQueue, c.expiry = next, nil, nil, nil
}

// penalize keeps a slot in use for d.
func (l *Limiter) penalize(d time.Duration) {
	l.penalties++
	time.AfterFunc(d, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.penalties--
		l.news.Wake()
	})
}
