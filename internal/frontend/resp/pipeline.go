package resp

import (
	"bytes"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// The window bounds what one connection has read and not yet answered. While it is
// full, the connection is not read, except into its backlog.
const (
	windowKeys     = 128
	windowArgBytes = 4 << 20

	// goroutineCost is charged for each key under way, and for each subscription.
	goroutineCost = 2 * frontend.RequestCost
)

// pipeline runs one connection's commands on keys, while the session reads those that follow.
//
// Invariant: a command starts only after the one before it has ended. So they take effect in the order sent, as in Redis.
type pipeline struct {
	received atomic.Uint64 // the number of the latest call

	mu       sync.Mutex
	answered sync.Cond // on mu
	queue    []*call   // not yet answered, oldest first
	keys     int
	argBytes int
}

// call is one command in a pipeline.
type call struct {
	session *session
	number  uint64
	name    string
	command func(*call) any
	args    [][]byte
	keys    []string // qualified
	width   int      // how many of the keys it works on at once
	size    int      // of the arguments

	held    atomic.Int64 // bytes of the reply
	date    uint64       // by the cluster clock, if the command names one for its key to expire
	read    *sharedRead  // what a GET found
	earlier *sharedRead  // what the command just before it found, if that was a GET
}

// sharedRead is a read that began after the call numbered covers had been received.
type sharedRead struct {
	api.Result
	key    string
	covers uint64
}

// submit waits for room in the window, and queues the command. It fails if a key is
// reserved, or if there is no memory for the command, even with nothing else under way.
func (s *session) submit(name string, cmd command, args [][]byte) error {
	keys, err := s.database.qualify(cmd.keysOf(args))
	if err != nil {
		return err
	}
	p := &s.pipeline
	c := &call{session: s, name: name, command: cmd.run, keys: keys}
	c.width = min(len(c.keys), windowKeys)
	c.size = c.width * goroutineCost
	for _, arg := range args {
		c.size += len(arg) + argOverhead
	}
	p.awaitRoom(c.width, c.size)
	if !s.account.Take(c.size) {
		if p.drain(); !s.account.Take(c.size) {
			return frontend.ErrBusy
		}
	}
	for _, arg := range args {
		c.args = append(c.args, bytes.Clone(arg))
	}
	if p.push(c) {
		go s.answer(c)
	}
	return nil
}

func (p *pipeline) awaitRoom(keys, argBytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.queue) > 0 && (p.keys+keys > windowKeys || p.argBytes+argBytes > windowArgBytes) {
		p.answered.Wait()
	}
}

// drain waits until every command has been answered.
func (p *pipeline) drain() { p.awaitRoom(windowKeys+1, 0) }

// push reports whether c is the only call.
func (p *pipeline) push(c *call) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.number = p.received.Add(1)
	p.queue, p.keys, p.argBytes = append(p.queue, c), p.keys+c.width, p.argBytes+c.size
	return len(p.queue) == 1
}

// pop removes the oldest call, and returns the next if there is one.
func (p *pipeline) pop() *call {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.queue[0]
	p.queue[0] = nil
	p.queue, p.keys, p.argBytes = p.queue[1:], p.keys-c.width, p.argBytes-c.size
	p.answered.Signal()
	if len(p.queue) == 0 {
		return nil
	}
	return p.queue[0]
}

// answer runs the commands and writes their replies, starting with c, until the pipeline is empty.
func (s *session) answer(c *call) {
	for earlier := (*sharedRead)(nil); c != nil; c = s.pipeline.pop() {
		var reply any = frontend.ErrStopping
		if c.earlier = earlier; !s.frontend.stopping.Load() {
			reply = c.command(c)
		}
		s.writing.Lock()
		s.reply(reply)
		s.flush()
		s.writing.Unlock()
		c.release()
		s.account.Give(c.size)
		earlier = c.read
	}
}

// hold reserves memory for a part of the reply. A command must do so before it changes anything.
func (c *call) hold(n int) bool {
	if !c.session.account.TakeForReply(n) {
		return false
	}
	c.held.Add(int64(n))
	return true
}

func (c *call) release() { c.session.account.Give(int(c.held.Swap(0))) }

// readOrShare reads a GET's key. GETs of one key in a row, which had all been received
// when a read began, take effect together at that read.
func (c *call) readOrShare() *sharedRead {
	s, key := c.session, c.keys[0]
	if r := c.earlier; r != nil && r.key == key && r.covers >= c.number {
		if err := s.pass.Deliver(key, len(r.Value)); err != nil {
			return &sharedRead{Result: api.Result{Err: err}}
		}
		return r
	}
	covers := s.pipeline.received.Load()
	return &sharedRead{c.get(key), key, covers}
}

// eachKey runs do for every key, several at once, and returns the results in order.
// A key that is named twice is done once.
func (c *call) eachKey(do func(key string) any) (results []any, distinct []any) {
	if len(c.keys) == 1 {
		results = []any{do(c.keys[0])}
		return results, results
	}
	index := make(map[string]int, len(c.keys))
	distinct = make([]any, len(c.keys))
	var running errgroup.Group
	running.SetLimit(c.width)
	for _, key := range c.keys {
		if _, twice := index[key]; !twice {
			i := len(index)
			index[key] = i
			running.Go(func() error {
				distinct[i] = do(key)
				return nil
			})
		}
	}
	running.Wait()
	for _, key := range c.keys {
		results = append(results, distinct[index[key]])
	}
	return results, distinct[:len(index)]
}

// permit checks every key before any is touched, so that a refused command changes nothing.
func (c *call) permit(right auth.Right) error {
	for _, key := range c.keys {
		if err := api.ValidateName(key); err != nil {
			return err
		}
		if err := c.session.pass.Permit(right, key); err != nil {
			return err
		}
	}
	return nil
}
