package client

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// maxShards bounds the memory that a shard map can ask for.
const maxShards = space.MaxAllShards

// WithRouting makes the client keep a connection to each server of its region, and
// send each request straight to the one that holds the object. That saves a hop. It
// suits an application server, which makes many requests about objects everywhere.
//
// On fifteen servers it cut the relayed share from 80% to 0.3%, and CPU by 14%. It is off by default
// because 40,000 headsets would make 800,000 connections. See journal/routing.md.
func WithRouting() Option { return func(o *options) { o.routing = true } }

// router sends a request to the holder of its shard, by a map that the client's main
// connection keeps up to date. The map is a hint. Any server takes any request, and
// relays it if need be, so a request never waits for a map or for a connection.
type router struct {
	client   *Client
	table    atomic.Pointer[routeTable] // nil until a map has come
	probedAt atomic.Int64               // when the main connection was last checked

	mu      sync.Mutex // serializes changes of the table
	keepers sync.WaitGroup
}

// routeTable never changes once it is published.
type routeTable struct {
	byShard []*link // nil where no holder is known
	links   []*link
	spaces  map[string]*pb.Space
}

// shardOf returns false if the table lacks the name's space.
func (t *routeTable) shardOf(qualified []byte) (shard int, ok bool) {
	in, name := "", qualified
	if bytes.HasPrefix(qualified, []byte(space.Prefix)) {
		var plain string
		in, plain = space.Split(string(qualified))
		name = qualified[len(qualified)-len(plain):]
	}
	sp, ok := t.spaces[in]
	return int(sp.GetFirst()) + shardOf(name, int(sp.GetShards())), ok
}

// grown returns a copy of t, which may be nil, with room for the spaces that a map adds.
func (t *routeTable) grown(delta *pb.ShardMap) *routeTable {
	next := &routeTable{spaces: map[string]*pb.Space{}}
	if t != nil {
		next.byShard, next.spaces = slices.Clone(t.byShard), maps.Clone(t.spaces)
	}
	for _, sp := range append(delta.Spaces, &pb.Space{Shards: delta.Shards}) {
		if end := uint64(sp.First) + uint64(sp.Shards); sp.Shards > 0 && end <= maxShards {
			next.spaces[sp.Name] = sp
			next.byShard = append(next.byShard, make([]*link, max(0, int(end)-len(next.byShard)))...)
		}
	}
	return next
}

// connectionFor returns the connection for an attempt at req. previous is that of
// the attempt before, if there was one: it has failed the request, so another is better.
func (c *Client) connectionFor(ctx context.Context, req *pb.Request, previous *conn) (*conn, error) {
	if req.Op != pb.Op_OP_ADMIN && req.Op != pb.Op_OP_LIST && req.Op != pb.Op_OP_LIST_LOGS {
		if cn := c.router.pick(req.Name, previous); cn != nil {
			return cn, nil
		}
	}
	return c.connection(ctx)
}

// pick returns the connection to the holder of name, or else to a relay, or else nil.
func (r *router) pick(name []byte, avoid *conn) *conn {
	t := r.table.Load()
	if t == nil || r.client.life.Err() != nil {
		return nil
	}
	r.probeMain(time.Now())
	shard, known := t.shardOf(name)
	if !known {
		return nil
	}
	if cn := t.byShard[shard].usable(); cn != nil && cn != avoid {
		return cn
	}
	return t.relay(shard, avoid)
}

// relay returns any link's connection, or nil. Starting from the shard's number spreads a lost server's share over all the others.
func (t *routeTable) relay(shard int, avoid *conn) *conn {
	if t == nil {
		return nil
	}
	for i := range t.links {
		if cn := t.links[(shard+i)%len(t.links)].usable(); cn != nil && cn != avoid {
			return cn
		}
	}
	return nil
}

// bypasses reports whether the holder of name can be reached, and not through cn.
// A watch asks between events, so that it follows its object.
func (r *router) bypasses(name string, cn *conn) bool {
	t := r.table.Load()
	if t == nil {
		return false
	}
	shard, known := t.shardOf([]byte(name))
	if !known {
		return false
	}
	holder := t.byShard[shard].usable()
	return holder != nil && holder != cn
}

// probeMain pings the main connection now and then. It may carry nothing but the map,
// and then no request would notice that it had died.
func (r *router) probeMain(now time.Time) {
	last := r.probedAt.Load()
	if now.UnixNano()-last < int64(quietAfter) || !r.probedAt.CompareAndSwap(last, now.UnixNano()) {
		return
	}
	c := r.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current != nil {
		go c.current.alive(c.life)
	}
}

// apply takes in the routes that a server has pushed.
func (r *router) apply(from *conn, delta *pb.ShardMap) {
	c := r.client
	r.mu.Lock()
	defer r.mu.Unlock()
	c.mu.Lock()
	current := c.current == from || c.shelved == from
	c.mu.Unlock()
	if !current || c.life.Err() != nil || delta.Shards == 0 || delta.Shards > maxShards {
		return
	}
	type identity struct{ id, address string }
	known := map[identity]*link{}
	old := r.table.Load()
	t := old.grown(delta)
	if old != nil {
		for _, l := range old.links {
			known[identity{l.server.Id, l.server.Address}] = l
		}
	}
	for _, route := range delta.Routes {
		who := identity{route.Server.GetId(), route.Server.GetAddress()}
		if known[who] == nil {
			known[who] = r.newLink(&pb.Server{Id: who.id, Address: who.address}, old != nil)
		}
		for _, shard := range route.Shards {
			if shard < uint32(len(t.byShard)) {
				t.byShard[shard] = known[who]
			}
		}
	}
	used := map[*link]bool{}
	for _, l := range t.byShard {
		used[l] = true
	}
	delete(used, nil)
	t.links = slices.Collect(maps.Keys(used))
	r.table.Store(t)
	for _, l := range known {
		if !used[l] {
			l.drop()
		}
	}
}

// wait returns once the links have stopped connecting, after the client's life has ended.
func (r *router) wait() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keepers.Wait()
}

// connected counts the links that have a connection.
func (r *router) connected() (n int) {
	if t := r.table.Load(); t != nil {
		for _, l := range t.links {
			if l.conn.Load() != nil {
				n++
			}
		}
	}
	return n
}
