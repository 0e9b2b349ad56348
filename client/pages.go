package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
)

// A Client keeps so many listings between their pages, and tells the latest so many what its other calls show. Nothing says when a caller has left one.
const maxParked, maxAwake = 1024, 32

var errDropped = fmt.Errorf("%w: the client has begun over %d other listings since that cursor, and has forgotten this one; start it again", ErrInvalid, maxParked-1)

// Page is part of a listing.
type Page struct {
	Names []string // in no particular order; may be empty though more pages follow
	// Cursor asks for the next page, from any server and with any Client. It is empty after the last.
	Cursor string
}

// ListPage is one step of List: up to limit names, or 1,000 if that is zero, and
// never over 50,000. The first page has an empty cursor.
//
// The pages make one listing, as List's do, if one Client takes each once. Otherwise they may lack any name that was created meanwhile.
// A Client keeps its latest 1,024 unfinished listings. Unless it is Unordered, it refuses the cursor of an earlier one with ErrInvalid.
func (c *Client) ListPage(ctx context.Context, prefix, cursor string, limit int) (Page, error) {
	inner, prefix, err := c.resolve(prefix)
	if err != nil {
		return Page{}, err
	}
	limit = api.PageLimit(limit)
	l := c.parked.take(prefix, cursor)
	resumed := l != nil
	if !resumed {
		if !c.opts.unordered && c.parked.mayHaveDropped(cursor) {
			return Page{}, errDropped
		}
		servers := serversPart(cursor)
		if servers == "" && cursor != "" {
			return Page{}, nil
		}
		l = inner.newListing(prefix, servers)
	}
	before, draft := *l, l.openDraft()
	var page Page
	more, err := l.page(ctx, limit, func(name string) bool { page.Names = append(page.Names, name); return true })
	switch {
	case err != nil && resumed:
		l.undo(before, page.Names)
		c.parked.put(cursor, l)
	case more && l.whole: // even an unordered client must tell its watches what the pages have left out
		if page.Cursor = c.parked.newCursor(); l.repeats == 0 {
			page.Cursor += l.cursor
		}
		c.parked.put(page.Cursor, l)
	default:
		page.Cursor = l.cursor
		l.view.close()
	}
	if err != nil {
		return Page{}, err
	}
	page.Names = slices.DeleteFunc(page.Names, draft.lacks)
	for i, name := range page.Names {
		page.Names[i] = c.plain(name)
	}
	return page, nil
}

// serversPart returns what follows the name of a parked listing in a cursor. That is empty once the first pass has ended.
func serversPart(cursor string) string {
	if rest, parked := strings.CutPrefix(cursor, "~"); parked {
		if _, servers, whole := strings.Cut(rest, "~"); whole {
			return servers
		}
	}
	return cursor
}

// undo takes back a page that has failed, so that it can be asked for again.
func (l *listing) undo(before listing, names []string) {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	before.forgot = before.forgot || l.forgot
	askedAgain := map[string]bool{} // the next try's page will be newer than anything shown of these
	for _, name := range l.served {
		askedAgain[name] = !before.scanned
	}
	*l, l.view.draft = before, nil
	for _, name := range names {
		if l.view.listed.remove(name); !askedAgain[name] {
			l.view.doubt(name)
		}
	}
}

// parking has the listings that wait for their next call of ListPage, oldest first.
type parking struct {
	mu      sync.Mutex
	name    string // random, and in each of its cursors
	made    int    // cursors, which are numbered
	dropped int    // the highest whose listing it has had to forget
	spots   []spot
}

type spot struct {
	cursor  string
	listing *listing
}

func (p *parking) newCursor() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.made++; p.name == "" {
		p.name = rand.Text()
	}
	return fmt.Sprintf("~%s-%d~", p.name, p.made)
}

// numberOf is zero for a cursor of another client. It needs the mutex.
func (p *parking) numberOf(cursor string) (n int) {
	fmt.Sscanf(cursor, "~"+p.name+"-%d~", &n)
	return n
}

func (p *parking) mayHaveDropped(cursor string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := p.numberOf(cursor)
	return n > 0 && n <= p.dropped
}

func (p *parking) put(cursor string, l *listing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.spots) == maxParked {
		p.dropped = max(p.dropped, p.numberOf(p.spots[0].cursor))
		p.remove(0).view.close()
	}
	if len(p.spots) >= maxAwake {
		p.spots[len(p.spots)-maxAwake].listing.sleep()
	}
	p.spots = append(p.spots, spot{cursor, l})
}

// take returns nil if no listing waits at that cursor.
func (p *parking) take(prefix, cursor string) *listing {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.spots, func(s spot) bool { return s.cursor == cursor && s.listing.view.name == prefix })
	if i < 0 {
		return nil
	}
	p.spots[i].listing.wake()
	return p.remove(i)
}

func (p *parking) remove(i int) *listing {
	l := p.spots[i].listing
	p.spots = slices.Delete(p.spots, i, i+1)
	return l
}

// sleep spares other calls the work of telling a listing that has probably been left. If it goes on after all, it makes
// another pass, as when its view overflows. It then stays awake, or it might never end.
func (l *listing) sleep() {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	if !l.slept {
		l.slept = true
		l.view.forgetAll()
		delete(l.client.record.byPrefix, l.view)
	}
}

func (l *listing) wake() {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	l.client.record.byPrefix[l.view] = struct{}{}
}
