package watch

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/api"
)

// pagePool has the pages of logs that followers have read, and have yet to take.
//
// Invariant: nobody waits for room. A new page pushes out those that have been held longest, whose followers are the slowest.
type pagePool struct {
	mu    sync.Mutex // taken after a feed's
	held  list.List  // oldest first
	bytes int
}

// heldPage counts once, however many followers share it.
type heldPage struct {
	atomic.Pointer[api.LogPage] // nil once it has been pushed out

	// The pool's mutex guards these.
	holders int
	inPool  *list.Element
}

// add takes a page that so many holders must each release.
func (p *pagePool) add(page *api.LogPage, holders int) *heldPage {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.bytes += page.Bytes(); p.bytes > maxLogBytes && p.held.Len() > 0; {
		p.remove(p.held.Front().Value.(*heldPage))
	}
	h := &heldPage{holders: holders}
	h.Store(page)
	h.inPool = p.held.PushBack(h)
	return h
}

func (p *pagePool) release(h *heldPage) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if h.holders--; h.holders == 0 {
		p.remove(h)
	}
}

func (p *pagePool) remove(h *heldPage) {
	p.bytes -= h.Swap(nil).Bytes()
	p.held.Remove(h.inPool)
}
