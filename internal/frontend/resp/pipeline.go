package resp

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/wait"
)

// The window bounds what one connection has read and not yet answered. While it is
// full, the connection is not read, except into its backlog.
const (
	windowKeys       = 128
	windowArgBytes   = 4 << 20
	windowReplyBytes = 8 << 20

	// goroutineCost is charged for each key under way, and for each subscription.
	goroutineCost = 2 * frontend.RequestCost
)

// errNoRoom says that a command's reply doesn't fit. The command has changed nothing.
var errNoRoom = errors.New("no room for the reply")

// pipeline runs one connection's commands on keys, each on a goroutine of its own.
//
// Invariants:
//   - A command starts only after every earlier command that shares a key with it has ended.
//   - Replies are written in the order of the commands.
//   - A command waits only for earlier ones, so the oldest can always run.
type pipeline struct {
	received   atomic.Uint64 // the number of the latest call
	replyBytes atomic.Int64
	first      atomic.Pointer[call] // of queue

	mu       sync.Mutex
	answered sync.Cond // on mu
	queue    []*call   // not yet answered, oldest first
	latest   map[string]*call
	keys     int
	argBytes int
}

// call is one command in a pipeline.
type call struct {
	session *session
	number  uint64
	readAt  time.Time
	name    string
	args    [][]byte
	keys    []string // qualified
	width   int      // how many of the keys it works on at once
	size    int      // of the arguments

	after  []*call       // what it waits for
	oldest chan struct{} // closed when every earlier reply has been written
	done   chan struct{}
	held   atomic.Int64 // bytes of the reply
	reply  any
	date   uint64      // by the cluster clock, if the command names one for its key to expire
	read   *sharedRead // what a GET found

	drafting func(api.Request) api.Result // takes the requests of a command that is part of a transaction
	prepaid  bool                         // an earlier run of it holds the memory for its reply
}

// sharedRead is a read that began after the call numbered covers had been received.
type sharedRead struct {
	api.Result
	covers uint64
}

// submit waits for room in the window, and starts the command. It fails if a key is
// reserved, or if there is no memory for the command, even with nothing else under way.
func (s *session) submit(name string, cmd command, args [][]byte) error {
	keys, err := s.database.qualify(cmd.keysOf(args))
	if err != nil {
		return err
	}
	s.flushOwn() // to a caller that has gone, this draws the reset that a write looks for
	p := &s.pipeline
	c := &call{session: s, readAt: s.readAt, name: name, keys: keys, oldest: make(chan struct{}), done: make(chan struct{})}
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
	go c.run(cmd.run)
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
	for _, key := range c.keys {
		if earlier := p.latest[key]; earlier != nil && earlier != c {
			c.after = append(c.after, earlier)
		}
		p.latest[key] = c
	}
	c.number = p.received.Add(1)
	p.queue, p.keys, p.argBytes = append(p.queue, c), p.keys+c.width, p.argBytes+c.size
	p.first.Store(p.queue[0])
	return len(p.queue) == 1
}

// pop removes the oldest call, and returns the next if there is one.
func (p *pipeline) pop() *call {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.queue[0]
	for _, key := range c.keys {
		if p.latest[key] == c {
			delete(p.latest, key)
		}
	}
	p.queue[0] = nil
	p.queue, p.keys, p.argBytes = p.queue[1:], p.keys-c.width, p.argBytes-c.size
	p.answered.Signal()
	if len(p.queue) == 0 {
		p.first.Store(nil)
		return nil
	}
	p.first.Store(p.queue[0])
	return p.queue[0]
}

// nextIsDone reports whether the call after the oldest has its reply.
func (p *pipeline) nextIsDone() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.queue) > 1 && wait.Closed(p.queue[1].done)
}

// answer writes the replies, starting with c's, until the pipeline is empty.
func (s *session) answer(c *call) {
	for ; c != nil; c = s.pipeline.pop() {
		close(c.oldest)
		<-c.done
		if _, failed := c.reply.(error); failed && s.frontend.sendsAway.Load() {
			s.lapse(nil)
		}
		s.writing.Lock()
		if s.reply(c.reply); !s.pipeline.nextIsDone() {
			s.flush()
		}
		s.writing.Unlock()
		c.release()
		s.account.Give(c.size)
	}
}

// run executes the command. If its reply doesn't fit beside the others, the command keeps
// its keys and runs again when it is the oldest. So large values slow a pipeline, and don't fail it.
func (c *call) run(command func(*call) any) {
	defer close(c.done)
	for _, earlier := range c.after {
		<-earlier.done
	}
	if c.reply = command(c); c.reply == errNoRoom {
		c.release()
		<-c.oldest
		if c.reply = command(c); c.reply == errNoRoom {
			c.reply = frontend.ErrBusy
		}
	}
	c.after = nil // or a long pipeline on one key would keep all its calls
}

// hold reserves memory for a part of the reply. A command must do so before it changes anything.
func (c *call) hold(n int) bool {
	if c.prepaid {
		return true
	}
	all := &c.session.pipeline.replyBytes
	if all.Add(int64(n)) > windowReplyBytes && !wait.Closed(c.oldest) || !c.session.account.TakeForReply(n) {
		all.Add(-int64(n))
		return false
	}
	c.held.Add(int64(n))
	return true
}

func (c *call) release() {
	n := c.held.Swap(0)
	c.session.pipeline.replyBytes.Add(-n)
	c.session.account.Give(int(n))
}

// readOrShare reads a GET's key. GETs of one key can't overlap, since the second might
// return an older value than the first. But those that had all been received when a read
// began can take effect together, at that read.
func (c *call) readOrShare() *sharedRead {
	s := c.session
	if len(c.after) == 1 {
		if r := c.after[0].read; r != nil && r.covers >= c.number {
			if err := s.pass.Deliver(c.keys[0], len(r.Value)); err != nil {
				return &sharedRead{Result: api.Result{Err: err}}
			}
			return r
		}
	}
	covers := s.pipeline.received.Load()
	return &sharedRead{c.get(c.keys[0]), covers}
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
