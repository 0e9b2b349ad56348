package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Puts, adds, appends and an owner's puts needn't wait for their turn behind others of their kind. Such a write is sent at once, and
// names the one before it, and the servers keep their order. The writes still end in turn. See "Chains" in proto/client.proto.
//
// Invariants:
//   - A follower gets a second attempt only while it is in doubt. Otherwise it goes back to the queue.
//   - A put that has a follower is retried only to learn what it has done. If that is nothing, its follower's fate decides.

// errFollowed ends every call that a request stands for, since any of them could otherwise land after the follower.
var errFollowed = fmt.Errorf("%w: the put could not be sent again, as a later one may have been applied", ErrUnavailable)

// chainKind is the same for writes that may follow each other, and zero for one that is in no chain.
type chainKind struct {
	op    api.Op
	owner *Ownership
}

func chainKindOf(req api.Request, owner *Ownership) chainKind {
	if owner != nil || !req.Conditional() && (req.Op == api.Add || req.Op == api.Append || req.Op == api.Put && !req.KeepTTL) {
		return chainKind{req.Op, owner}
	}
	return chainKind{}
}

// groupKind is zero for a group with reads, whose answers need the version that the group itself has left.
func groupKind(group []*waiter) chainKind {
	if slices.ContainsFunc(group, func(w *waiter) bool { return w.req.Op == api.Get || w.alone }) {
		return chainKind{}
	}
	return chainKindOf(group[0].req, group[0].owner)
}

// chain is a queue's requests under way. The first has the turn.
type chain struct {
	kind    chainKind
	flights []*flight
	broken  bool // an attempt has failed, so nothing more follows
}

// flight is one request of a chain. The order's mutex guards it. A nil flight is a request that is in no chain.
type flight struct {
	order    *order
	queue    *queue
	bytes    int
	began    time.Time
	deadline time.Time
	after    *pb.Retry     // the first attempt at its predecessor, until it has landed. Only its sender uses this
	next     *flight       // a put's follower, once the chain is broken. Likewise
	turn     chan struct{} // of a follower: closed when it is the first
	ended    chan struct{} // of a follower: closed when it has its result

	first    *pb.Retry // its own first attempt, once that has been sent
	maxChain int       // at that attempt's server
	version  Version
	err      error
}

type flightKey struct{}

func (f *flight) attach(ctx context.Context) context.Context {
	if f == nil {
		return ctx
	}
	return context.WithValue(ctx, flightKey{}, f)
}

func flightOf(ctx context.Context) *flight {
	f, _ := ctx.Value(flightKey{}).(*flight)
	return f
}

// addFlight puts a request at the end of q's chain, or begins a chain with it.
func (o *order) addFlight(q *queue, kind chainKind, bytes int) *flight {
	if kind == (chainKind{}) {
		return nil
	}
	f := &flight{order: o, queue: q, bytes: bytes, began: time.Now()}
	if n := len(q.flights); n > 0 {
		f.after, f.turn, f.ended = q.flights[n-1].first, make(chan struct{}), make(chan struct{})
		o.uplink.addFollower(bytes)
	} else {
		q.kind, q.broken = kind, false
	}
	q.flights = append(q.flights, f)
	return f
}

// outlast keeps the newest request going while an earlier put may need to know its fate, even if its own calls have ended.
func (f *flight) outlast(deadline time.Time, m *merger) {
	q := f.queue
	if f.deadline = deadline; len(q.flights) == 1 || q.kind != (chainKind{op: api.Put}) {
		return
	}
	if before := q.flights[len(q.flights)-2]; before.deadline.After(deadline) {
		f.deadline, m.deadline = before.deadline, before.deadline
	}
	end := m.end
	m.end = func() {
		go func() {
			<-f.turn
			end()
		}()
	}
}

// extend sends the group at the front of the queue, if that may follow the requests under way.
func (o *order) extend(q *queue) {
	if len(q.waiting) == 0 || len(q.flights) == 0 || q.broken || len(q.flights) >= q.flights[len(q.flights)-1].maxChain || groupKind(q.waiting[:1]) != q.kind {
		return
	}
	n := mergeable(q.waiting)
	bytes := sentBytes(q.waiting[:n])
	for _, f := range q.flights {
		bytes += f.bytes
	}
	if bytes <= maxChainBytes && groupKind(q.waiting[:n]) == q.kind && o.uplink.hasRoom(sentBytes(q.waiting[:n])) {
		o.launch(q, n)
	}
}

// shift passes the turn on within the chain, once its first request has been settled.
func (c *chain) shift(link *uplink) {
	if len(c.flights) == 0 {
		return
	}
	if !c.broken {
		link.answered(c.flights[0].bytes, time.Since(c.flights[0].began))
	}
	if c.flights = slices.Delete(c.flights, 0, 1); len(c.flights) > 0 {
		link.removeFollower(c.flights[0].bytes)
		close(c.flights[0].turn)
	}
}

func (f *flight) follows() bool { return f != nil && f.after != nil }

// link completes an attempt. No times of a follower are earlier than its predecessor's.
func (f *flight) link(retry *pb.Retry) {
	if retry.Chained = f != nil; f.follows() {
		retry.After, retry.AfterBorn = f.after.Id, f.after.Born
		retry.Born, retry.Until = max(retry.Born, f.after.Born), max(retry.Until, f.after.Until)
	}
}

// sent notes that an attempt has its place on a connection.
func (f *flight) sent(retry *pb.Retry, cn *conn) {
	if f == nil || retry == nil {
		return
	}
	f.order.mu.Lock()
	defer f.order.mu.Unlock()
	if f.first == nil {
		f.first, f.maxChain = retry, cn.maxChain
		f.order.extend(f.queue)
	}
}

// followed reports whether a retry must keep the version of an earlier attempt. It needn't if no follower has done anything.
func (f *flight) followed() bool {
	if f == nil || f.next == nil {
		return false
	}
	select {
	case <-f.next.ended:
		return f.next.mayBeApplied()
	default:
		return true
	}
}

// mayBeApplied is for a follower that has ended. It speaks for the later ones too.
func (f *flight) mayBeApplied() bool {
	return f.err == nil || errors.Is(f.err, ErrUnknown) || errors.Is(f.err, errFollowed)
}

// mayRetry is called after an attempt has failed. If it reports false, the request must end with errOutdated.
func (f *flight) mayRetry(ctx context.Context, inDoubt bool) bool {
	_, err := f.fail(ctx, nil, errOutdated, inDoubt)
	return inDoubt || err == errOutdated && !f.follows()
}

// fail breaks the chain. It returns the result that it is given, unless this is a put that has done nothing and its follower may have.
func (f *flight) fail(ctx context.Context, res *pb.Response, err error, inDoubt bool) (*pb.Response, error) {
	if f == nil {
		return res, err
	}
	f.order.mu.Lock()
	q := f.queue
	if i := slices.Index(q.flights, f) + 1; q.kind == (chainKind{op: api.Put}) && i < len(q.flights) {
		f.next = q.flights[i]
	}
	q.broken = true
	f.order.mu.Unlock()
	if f.next == nil || inDoubt || errors.Is(err, ErrUnknown) {
		return res, err
	}
	select {
	case <-f.next.ended:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", errFollowed, ctx.Err())
	}
	switch {
	case f.next.err == nil:
		return &pb.Response{Version: versionBefore(f.next.version, -1)}, nil
	case f.next.mayBeApplied():
		return nil, errFollowed
	}
	return res, err
}

// land takes the result of a request's own attempts, and returns its final result in its turn.
func (f *flight) land(ctx context.Context, res *pb.Response, err error, inDoubt bool) (*pb.Response, error) {
	if err != nil {
		res, err = f.fail(ctx, res, err, inDoubt)
	}
	if f.follows() {
		f.version, f.err, f.after = slices.Clone(res.GetVersion()), err, nil
		close(f.ended)
		<-f.turn
	}
	return res, err
}
