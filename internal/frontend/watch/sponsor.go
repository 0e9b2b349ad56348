package watch

import (
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
)

// Places that overlap each read every change, so one write can cost a read for every watch that a
// token may have. A place therefore looks for changes only when a watcher can pay, and they take turns.
// Prices are in reads.
const (
	pageReads        = 4   // for a page of an index, beside its names
	nameBytesPerRead = 256 // of the names that are hinted at
)

// sponsor finds a watcher to pay for a look, which may bring a whole page of names. Nobody
// pays while a watcher is waiting for the state, since that is charged as a listing.
func (c *crowd) sponsor(page bool) (pass *auth.Pass, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting.Len() > 0 {
		return nil, true
	}
	for range c.served.Len() {
		e := c.served.Front()
		c.served.MoveToBack(e)
		if pass := e.Value.(*PlaceWatch).pass; pass.MayRefreshPlace(page) {
			return pass, true
		}
	}
	return nil, false
}

// billed returns the callback of a look. It charges at once, since the place's loop may have ended by then.
// The look counts as a page under way for pageFor at most.
func (p *place) billed(sponsor *auth.Pass, pageFor time.Duration, price func([]api.Hint) int, then func(api.Hints)) func(api.Hints) {
	release := func() {}
	if pageFor > 0 && sponsor != nil {
		sponsor.CountPlacePages(1)
		release = sync.OnceFunc(func() { sponsor.CountPlacePages(-1) })
		time.AfterFunc(pageFor, release)
	}
	return func(h api.Hints) {
		sponsor.ChargePlace(price(h.Hints))
		release()
		p.inbox.post(func() {
			if !h.Sequenced {
				then(h)
			} else if p.sequence == nil {
				p.sequence, p.crowd.whole = &sequence{place: p}, true
			}
		})
	}
}

// followPrice includes a read of each object.
func followPrice(hints []api.Hint) int { return 1 + len(hints) + nameBytes(hints)/nameBytesPerRead }

// indexPrice is less for a name's bytes, which are seldom sent.
func indexPrice(hints []api.Hint) int {
	return pageReads + len(hints)/namesPerRead + nameBytes(hints)/(4*nameBytesPerRead)
}

func nameBytes(hints []api.Hint) (n int) {
	for _, h := range hints {
		n += len(h.Name)
	}
	return n
}
