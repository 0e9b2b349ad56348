package client

import (
	"context"
	"sync"
	"time"
)

// Each state of a place that is shown can overtake the others that are on their way, so a crowd of
// readers would starve each other. Only placeReadsAtOnce begin together. The calls that come while
// any of those is under way share one read, which begins afterwards and so is fresh for them all.
//
// So do its guests: the calls that are for a part of the prefix. Guests alone don't keep a line going.

// placeReads has a line for each prefix that is being read.
type placeReads struct {
	mu    sync.Mutex
	lines map[string]*placeLine
}

type placeLine struct {
	begun, running int
	takesGuests    bool
	next           *sharedPlaceRead
}

type sharedPlaceRead struct {
	callers int             // guarded by the mutex of placeReads
	whole   bool            // one of them is no guest; likewise
	wanted  context.Context // until the last caller has left
	end     func()

	done    chan struct{}
	changes []Change
	err     error
}

// join returns nil if the caller may read by itself. It must then call endPlaceRead, and otherwise leave.
func (p *placeReads) join(prefix string) *sharedPlaceRead {
	p.mu.Lock()
	defer p.mu.Unlock()
	line := p.lines[prefix]
	if line == nil {
		line = new(placeLine)
		p.lines[prefix] = line
	}
	if line.takesGuests = true; line.begun < placeReadsAtOnce {
		line.begun, line.running = line.begun+1, line.running+1
		return nil
	}
	r := line.share()
	r.whole = true
	return r
}

// visit returns the next read of the widest line that covers more than prefix, or nil. The caller must leave it.
func (p *placeReads) visit(prefix string) *sharedPlaceRead {
	p.mu.Lock()
	defer p.mu.Unlock()
	for end := range len(prefix) {
		if line := p.lines[prefix[:end]]; line != nil && line.takesGuests {
			return line.share()
		}
	}
	return nil
}

func (line *placeLine) share() *sharedPlaceRead {
	if line.next == nil || line.next.callers == 0 {
		line.next = &sharedPlaceRead{done: make(chan struct{})}
		line.next.wanted, line.next.end = context.WithCancel(context.Background())
	}
	line.next.callers++
	return line.next
}

func (p *placeReads) leave(r *sharedPlaceRead) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.callers--; r.callers == 0 {
		r.end()
	}
}

// endPlaceRead begins the shared read, if this was the last that it waited for.
func (c *Client) endPlaceRead(prefix string) {
	p := &c.placeReads
	p.mu.Lock()
	defer p.mu.Unlock()
	line := p.lines[prefix]
	if line.running--; line.running > 0 {
		return
	}
	r := line.next
	if r == nil || r.callers == 0 {
		delete(p.lines, prefix)
		return
	}
	*line = placeLine{begun: 1, running: 1, takesGuests: r.whole}
	go func() {
		w := c.newPlaceRead(prefix)
		defer w.end()
		r.changes, r.err = w.next(r.wanted)
		close(r.done)
		<-r.wanted.Done() // what the state holds back is let go once its callers have it
	}()
}

// readAsGuest returns nil if the caller must read by itself. A wider read may be slow, denied or too large.
func (p *placeReads) readAsGuest(ctx context.Context, prefix string) (objects map[string]Object) {
	deadline, _ := ctx.Deadline()
	if time.Until(deadline) < minGuestTime {
		return nil
	}
	if shared := p.visit(prefix); shared != nil {
		defer p.leave(shared)
		ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
		objects, _ = shared.await(ctx, prefix)
	}
	return objects
}

// await returns the state under prefix, with values of the caller's own.
func (r *sharedPlaceRead) await(ctx context.Context, prefix string) (map[string]Object, error) {
	select {
	case <-r.done:
	case <-ctx.Done():
		return nil, gaveUp(ctx, nil)
	}
	if r.err != nil {
		return nil, r.err
	}
	objects, wanted := map[string]Object{}, under(prefix)
	for _, change := range r.changes {
		if wanted.covers(change.Name) {
			objects[change.Name] = change.Object.clone()
		}
	}
	return objects, nil
}
