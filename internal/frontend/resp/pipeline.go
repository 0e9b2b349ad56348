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
	windowCommands   = 1024
	widestRead       = 896 // keys of one command, which then has the window to itself
	windowArgBytes   = 4 << 20
	windowReplyBytes = 8 << 20

	// goroutineCost is charged for each key under way, and for each subscription.
	goroutineCost = 2 * frontend.RequestCost
	commandCost   = 512
)

// errNoRoom says that a command's reply doesn't fit. The command has changed nothing.
var errNoRoom = errors.New("no room for the reply")

// pipeline runs one connection's commands on keys. Those that wait for one key share a goroutine, and are merged (merge.go).
//
// Invariants:
//   - A command starts only after every earlier command that shares a key with it has ended, or together with those.
//   - Replies are written in the order of the commands.
//   - A command waits only for earlier ones, so the oldest can always run.
type pipeline struct {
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
	command
	session *session
	readAt  time.Time
	name    string
	args    [][]byte
	keys    []string // qualified
	width   int      // how many of the keys it works on at once
	size    int      // that it is charged

	next  *call // on its only key, if that has no other. It takes over this one's width. Guarded by the pipeline's mutex
	ended bool  // likewise
	alone bool  // it must not be merged

	after  []*call       // what it waits for
	oldest chan struct{} // closed when every earlier reply has been written
	done   chan struct{}
	held   atomic.Int64 // bytes of the reply
	reply  any
	date   uint64 // by the cluster clock, if the command names one for its key to expire

	drafting func(api.Request) api.Result // takes the requests of a command that is part of a transaction
	prepaid  bool                         // an earlier run of it holds the memory for its reply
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
	c := &call{command: cmd, session: s, readAt: s.readAt, name: name, keys: keys, oldest: make(chan struct{}), done: make(chan struct{})}
	c.width = min(len(c.keys), windowKeys)
	c.size = commandCost + c.width*goroutineCost
	for _, arg := range args {
		if c.size += len(arg) + argOverhead; !s.frontend.Ration.Take(len(arg)) {
			return frontend.ErrOverloaded
		}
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
	only, starts, spared := p.push(c)
	if s.account.Give(spared); only {
		go s.answer(c)
	}
	if starts {
		go p.work(c)
	}
	return nil
}

func (p *pipeline) awaitRoom(keys, argBytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.queue) > 0 && (p.keys+keys > windowKeys || len(p.queue) >= windowCommands || p.argBytes+argBytes > windowArgBytes) {
		p.answered.Wait()
	}
}

// drain waits until every command has been answered.
func (p *pipeline) drain() { p.awaitRoom(windowKeys+1, 0) }

// push reports whether c is the only call, whether it needs a goroutine, and how much of its charge it can do without.
func (p *pipeline) push(c *call) (only, starts bool, spared int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if earlier := p.latest[c.keys[0]]; earlier != nil && len(c.keys) == 1 && len(earlier.keys) == 1 {
		earlier.next, starts, spared = c, earlier.ended, goroutineCost
		p.latest[c.keys[0]], c.width, c.size = c, 0, c.size-spared
	} else {
		starts = true
		for _, key := range c.keys {
			if earlier := p.latest[key]; earlier != nil && earlier != c {
				c.after = append(c.after, earlier)
			}
			p.latest[key] = c
		}
	}
	p.queue, p.keys, p.argBytes = append(p.queue, c), p.keys+c.width, p.argBytes+c.size
	p.first.Store(p.queue[0])
	return len(p.queue) == 1, starts, spared
}

// waitingWith returns c and the calls that wait behind it for its key.
func (p *pipeline) waitingWith(c *call) (calls []*call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; c != nil; c = c.next {
		calls = append(calls, c)
	}
	return calls
}

// end is for calls that have their replies. It returns the one that their goroutine must go on with, if any.
func (p *pipeline) end(calls []*call) *call {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range calls {
		c.ended = true
		close(c.done)
	}
	return calls[len(calls)-1].next
}

// pop removes the oldest call, and returns the next if there is one.
func (p *pipeline) pop(account *frontend.Account) *call {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.queue[0]
	for _, key := range c.keys {
		if p.latest[key] == c {
			delete(p.latest, key)
		}
	}
	if c.next != nil {
		c.next.width, c.next.size, c.width, c.size = 1, c.next.size+goroutineCost, 0, c.size-goroutineCost
	}
	account.Give(c.size)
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
	for ; c != nil; c = s.pipeline.pop(s.account) {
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
	}
}

// work runs c, and then the calls behind it on its key.
func (p *pipeline) work(c *call) {
	for _, earlier := range c.after {
		<-earlier.done
	}
	c.after = nil // or a long pipeline would keep all its calls
	for c != nil {
		calls, answered := p.waitingWith(c), 0
		if len(calls) > 1 {
			answered = runMerged(calls)
		}
		if answered == 0 {
			c.runAlone()
		}
		c = p.end(calls[:max(answered, 1)])
	}
}

// runAlone executes the command. If its reply doesn't fit beside the others, the command keeps
// its keys and runs again when it is the oldest. So large values slow a pipeline, and don't fail it.
func (c *call) runAlone() {
	if c.reply = c.run(c); c.reply == errNoRoom {
		c.release()
		<-c.oldest
		if c.reply = c.run(c); c.reply == errNoRoom {
			c.reply = frontend.ErrBusy
		}
	}
}

func (c *call) argBytes() (n int) {
	for _, arg := range c.args {
		n += len(arg)
	}
	return n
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
