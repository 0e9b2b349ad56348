package client

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/theseus-mem/theseus/internal/frontend"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Page is part of a listing.
type Page struct {
	Names []string // in no particular order; may be empty though more pages follow
	// Cursor asks for the next page, from any server. It is empty after the last.
	Cursor string
}

// List yields the names that start with prefix, in no particular order. An error
// ends it.
//
// A listing is not a snapshot. A name that exists from its start to its end comes
// exactly once. One that is written or deleted meanwhile may or may not,
// but it doesn't come if this Client has just seen by another call that it is gone.
func (c *Client) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		l := c.newListing(prefix, true)
		defer l.view.close()
		for cursor := ""; ; {
			var err error
			if cursor, err = l.page(ctx, cursor, 0, func(name string) bool { return yield(name, nil) }); err != nil {
				yield("", err)
			}
			if cursor == "" {
				return
			}
		}
	}
}

// ListPage is one step of List: up to limit names, or 1,000 if that is zero or
// more. The first page has an empty cursor.
func (c *Client) ListPage(ctx context.Context, prefix, cursor string, limit int) (Page, error) {
	l := c.newListing(prefix, cursor == "")
	defer l.view.close()
	var names []string
	add := func(name string) bool { names = append(names, name); return true }
	next, err := l.page(ctx, cursor, limit, add)
	if err == errOverfull {
		var cancel context.CancelFunc
		ctx, cancel = bounded(ctx)
		defer cancel()
	}
	for err == errOverfull {
		l.view.restart()
		next, err = l.page(ctx, cursor, limit, add)
	}
	if err != nil {
		return Page{}, err
	}
	return Page{names, next}, nil
}

// errOverfull says that a last page has no room for the names that other calls have shown since it was asked for.
var errOverfull = errors.New("the page must be asked for again")

// listing passes the pages of a listing through the client's record.
type listing struct {
	client *Client
	view   *view
	whole  bool              // it began at the first page. If not, the caller alone knows what it has left out
	listed map[string]string // the names so far; nil if they aren't known, or are too many
}

func (c *Client) newListing(prefix string, fromTheStart bool) *listing {
	l := &listing{client: c, view: c.record.open(aListing, prefix), whole: fromTheStart}
	if fromTheStart {
		l.listed = map[string]string{}
	}
	return l
}

// page yields one page's names. It returns the next cursor, which is empty if the listing ends for any reason.
func (l *listing) page(ctx context.Context, cursor string, limit int, yield func(string) bool) (string, error) {
	if err := frontend.ValidateList(l.view.name, cursor); err != nil {
		return "", err
	}
	if l.crowded() {
		l.listed = nil
		l.view.restart()
	}
	req := &pb.Request{Op: pb.Op_OP_LIST, Name: []byte(l.view.name), Cursor: []byte(cursor), Limit: uint32(min(max(limit, 0), frontend.MaxPage))}
	res, err := l.client.do(ctx, req, false)
	if err != nil {
		return "", err
	}
	if l.view.awaitPins(ctx, func(string) bool { return true }) != nil {
		return "", gaveUp(ctx, nil)
	}
	var names []string
	for _, name := range res.Names {
		names = append(names, string(name))
	}
	last, found := len(res.Cursor) == 0, len(names)
	if last {
		names = append(names, l.leftOut(names)...)
	}
	if limit > 0 && len(names) > max(limit, found) {
		return "", errOverfull
	}
	for i, name := range names {
		exists, err := l.admit(ctx, name, i < found)
		if err != nil || exists && !yield(name) {
			return "", err
		}
	}
	if last && l.whole {
		l.client.record.mu.Lock()
		defer l.client.record.mu.Unlock()
		l.view.showRest(l.listed)
	}
	return string(res.Cursor), nil
}

func (l *listing) crowded() bool {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	return l.view.full || max(len(l.view.seen), len(l.listed)) > maxSightings/2
}

// leftOut returns the names that other calls may have shown to exist, and that neither the last page nor an earlier one has.
func (l *listing) leftOut(page []string) (names []string) {
	if l.listed == nil || l.client.opts.unordered {
		return nil
	}
	page = slices.Sorted(slices.Values(page))
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	for name := range l.view.seen {
		_, earlier := l.listed[name]
		if _, last := slices.BinarySearch(page, name); earlier || last {
			continue
		}
		if _, verdict := l.view.judge(name, state{absent: true}); verdict != inOrder {
			names = append(names, name)
		}
	}
	return names
}

// admit reports whether a name belongs in the listing, and if so notes it. A read settles any doubt.
func (l *listing) admit(ctx context.Context, name string, found bool) (bool, error) {
	r := &l.client.record
	r.mu.Lock()
	s, verdict := state{absent: !found}, inOrder
	if !l.client.opts.unordered {
		s, verdict = l.view.judge(name, s)
	}
	if verdict != doubtful && !s.absent {
		l.view.show(name, state{partial: true})
	}
	r.mu.Unlock()
	if verdict == doubtful {
		_, err := l.client.Get(ctx, name)
		if s.absent = errors.Is(err, ErrNotFound); ignoreAbsence(err) != nil {
			return false, err
		}
	}
	if !s.absent && l.listed != nil {
		l.listed[name] = ""
	}
	return !s.absent, nil
}
