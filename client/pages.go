package client

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend"
)

// A Client keeps so many listings between their pages, each for this long. Nothing says when a caller has left one.
const (
	maxParked = 32
	parkedFor = 10 * time.Minute
)

// Page is part of a listing.
type Page struct {
	Names []string // in no particular order; may be empty though more pages follow
	// Cursor asks for the next page, from any server and with any Client. It is empty after the last.
	Cursor string
}

// ListPage is one step of List: up to limit names, or 1,000 if that is zero or
// more. The first page has an empty cursor.
//
// The pages make one listing, as List's do, if one Client takes each once, within ten minutes of the
// last and beside at most 31 other such listings. Otherwise they may lack any name that was created meanwhile.
func (c *Client) ListPage(ctx context.Context, prefix, cursor string, limit int) (Page, error) {
	inner, prefix, err := c.resolve(prefix)
	if err != nil {
		return Page{}, err
	}
	if limit <= 0 || limit > frontend.MaxPage {
		limit = frontend.MaxPage
	}
	l := c.parked.take(prefix, cursor)
	resumed := l != nil
	if !resumed {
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
		if page.Cursor = "~" + rand.Text() + "~"; l.repeats == 0 {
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
		if l.view.listed.remove(name); askedAgain[name] {
			continue
		}
		l.view.note(name, state{absent: true}, 0) // with the next, a doubt: the view no longer knows what was shown of it
		l.view.note(name, state{partial: true}, 0)
	}
}

// parking has the listings that wait for their next call of ListPage, oldest first.
type parking struct {
	mu    sync.Mutex
	spots []spot
}

type spot struct {
	cursor  string
	listing *listing
	expiry  *time.Timer
}

func (p *parking) put(cursor string, l *listing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.spots) == maxParked {
		p.remove(0).view.close()
	}
	p.spots = append(p.spots, spot{cursor, l, time.AfterFunc(parkedFor, func() {
		if left := p.take(l.view.name, cursor); left != nil {
			left.view.close()
		}
	})})
}

// take returns nil if no listing waits at that cursor.
func (p *parking) take(prefix, cursor string) *listing {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.spots, func(s spot) bool { return s.cursor == cursor && s.listing.view.name == prefix }); i >= 0 {
		return p.remove(i)
	}
	return nil
}

func (p *parking) remove(i int) *listing {
	s := p.spots[i]
	s.expiry.Stop()
	p.spots = slices.Delete(p.spots, i, i+1)
	return s.listing
}
