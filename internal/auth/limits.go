package auth

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/api/operation"
)

// Limits bound what one subject may ask of one server, over all its tokens,
// connections and frontends. Zero means the default.
type Limits struct {
	Connections       int `json:"connections,omitempty"`
	Watches           int `json:"watches,omitempty"`
	Requests          int `json:"requests,omitempty"`      // under way
	Lists             int `json:"lists,omitempty"`         // under way
	Bytes             int `json:"bytes,omitempty"`         // held in requests and unsent answers
	WatchedBytes      int `json:"watched_bytes,omitempty"` // of the values that its watches follow
	RequestsPerSecond int `json:"requests_per_s,omitempty"`
	BytesPerSecond    int `json:"bytes_per_s,omitempty"`     // of values, both ways
	ValueBytes        int `json:"value_bytes,omitempty"`     // of one put
	NewNamesPerSecond int `json:"new_names_per_s,omitempty"` // unlimited by default; see newnames.go
	HoldMs            int `json:"hold_ms,omitempty"`         // the time to live of a lock, under the right to own
}

// DefaultLimits are ample for a headset. An administrator's default is none.
var DefaultLimits = Limits{
	Connections: 16, Watches: 1024, Requests: 1024, Lists: 4, Bytes: 16 << 20, WatchedBytes: 40 << 20,
	RequestsPerSecond: 2000, BytesPerSecond: 32 << 20, ValueBytes: api.MaxValue, HoldMs: 30_000,
}

const (
	// A page of a listing is also charged for what it took: so many requests for each shard, and one for so many names.
	scanCost, namesPerRequest = 3, 10
	// A subject's places may cost placeReadsPerRequest times its rate of requests, and have maxPlacePages pages of names under way.
	placeReadsPerRequest, maxPlacePages = 8, 32
	// replaysPerList times Limits.Lists replays may be under way. One commit can end them all, each with a copy of it.
	replaysPerList = 32
	// backlogFactor times Limits.Bytes may be read ahead of a subject's Redis commands.
	backlogFactor = 4
	// A subject may send arrivalsPerRequest times its rate of requests, or of the default one if that is higher, counting pings and all that is refused.
	arrivalsPerRequest = 10
	// A subject may send jsonBulk times the JSON of what it may be served, at jsonPerStep bytes beside each value. Values are escaped, and a browser sends each body twice.
	jsonBulk, jsonPerStep = 4, 256
	// minPause keeps a flood beyond that from costing a timer for each request.
	minPause = 10 * time.Millisecond
	// renewalsPerSecond is apart from the limit on requests: checking a signature costs more than a read.
	renewalsPerSecond = 100
	// remembered bounds the tokens whose signatures needn't be checked again.
	remembered = 4096
	// ReviewEvery is how often keys are read again, and idle connections' tokens checked.
	ReviewEvery = time.Second
)

// byName returns the limits under their names in a token.
func (l *Limits) byName() map[string]*int {
	return map[string]*int{
		"connections": &l.Connections, "watches": &l.Watches, "requests": &l.Requests, "lists": &l.Lists, "bytes": &l.Bytes,
		"requests_per_s": &l.RequestsPerSecond, "bytes_per_s": &l.BytesPerSecond,
		"watched_bytes": &l.WatchedBytes, "value_bytes": &l.ValueBytes, "new_names_per_s": &l.NewNamesPerSecond, "hold_ms": &l.HoldMs,
	}
}

// filled replaces the limits that a token leaves out by their defaults.
func (l Limits) filled(admin bool) Limits {
	standard := DefaultLimits.byName()
	for name, limit := range l.byName() {
		if !admin {
			*limit = cmp.Or(*limit, *standard[name])
		}
		*limit = cmp.Or(*limit, math.MaxInt)
	}
	return l
}

func (l *Limits) hold() time.Duration {
	return time.Duration(min(int64(l.HoldMs), api.MaxTTL.Milliseconds())) * time.Millisecond
}

// RequestLimits are how many requests the subject may have under way, and make in a second.
func (p *Pass) RequestLimits() (underWay, perSecond int) {
	if p == nil {
		return math.MaxInt, math.MaxInt
	}
	return p.limits().Requests, p.limits().RequestsPerSecond
}

// SpareRequests is how many requests one connection can start at once, without taking from its subject's others.
func (p *Pass) SpareRequests() int {
	if p == nil {
		return math.MaxInt
	}
	u, limits := p.usage, p.limits()
	u.mu.Lock()
	defer u.mu.Unlock()
	unspent := (time.Second - max(time.Until(u.requestRate.paidAt), 0)).Seconds() * float64(limits.RequestsPerSecond)
	return min(limits.Requests/max(u.connections, 1), int(unspent/2))
}

// slots is how many a subject may hold in a pool.
func (l *Limits) slots(pool operation.Pool) int {
	switch pool {
	case operation.Listings:
		return l.Lists
	case operation.Replays:
		return min(l.Lists, math.MaxInt/replaysPerList) * replaysPerList
	}
	return math.MaxInt // a frontend shares the others among subjects
}

// usage is what one subject has on this server.
type usage struct {
	passes int    // guarded by the gate's mutex
	payer  uint64 // see api.Request

	parsing sync.Mutex // see Parse

	mu                                           sync.Mutex
	connections, watches, requests, bytes        int
	slots                                        [operation.Pools]int
	keptAlive                                    int // HTTP connections
	backlog                                      int // bytes, divided by backlogFactor
	watched                                      int // bytes
	placePages                                   int // under way
	listRate, placeRate, stepRate, arrivalRate   meter
	requestRate, byteRate, renewalRate, nameRate meter
	partRate                                     meter // see Quota
	jsonRate                                     meter // see Parse
	unpaid                                       unpaidReads
	knownNames                                   map[uint64]struct{} // hashes of names that are not new
	holds                                        map[string]*hold    // by object
}

// take adds n to one of u's counts, if that stays within limit.
func (u *usage) take(count *int, n, limit int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if *count+n > limit {
		return false
	}
	*count += n
	return true
}

func (u *usage) give(count *int, n int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	*count -= n
}

// spend charges one of u's meters, unless that is exhausted.
func (u *usage) spend(m *meter, now time.Time, n, perSecond int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if m.exhausted(now) {
		return false
	}
	m.charge(now, n, perSecond)
	return true
}

// charge is spend for work that has been done already.
func (u *usage) charge(m *meter, n, perSecond int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	m.charge(time.Now(), n, perSecond)
}

// idle reports whether forgetting u would gain its subject nothing.
func (u *usage) idle(now time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.passes+u.keptAlive+u.requests+u.bytes+u.backlog+u.watched == 0 && !u.unpaid.sampling && now.After(u.arrivalRate.paidAt) && now.After(u.listRate.paidAt) && now.After(u.placeRate.paidAt) && now.After(u.stepRate.paidAt) &&
		now.After(u.requestRate.paidAt) && now.After(u.byteRate.paidAt) && now.After(u.renewalRate.paidAt) && now.After(u.nameRate.paidAt) && now.After(u.partRate.paidAt) && now.After(u.jsonRate.paidAt)
}

// meter limits a rate, with bursts of a second's worth. It allows debt, because
// the size of a read is known only when it is over.
type meter struct{ paidAt time.Time }

func (m *meter) exhausted(now time.Time) bool { return m.paidAt.Sub(now) >= time.Second }

func (m *meter) charge(now time.Time, n, perSecond int) {
	if m.paidAt.Before(now) {
		m.paidAt = now
	}
	m.paidAt = m.paidAt.Add(time.Duration(n) * time.Second / time.Duration(perSecond))
}
