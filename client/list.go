package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// List yields the names that start with prefix, in no particular order. An error
// ends it.
//
// A listing is not a snapshot. A name that exists from its start to its end comes
// exactly once. One that is written or deleted meanwhile may or may not, but the listing
// agrees with what this Client has seen by other calls. For that it keeps a digest of each name.
func (c *Client) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		inner, prefix, err := c.resolve(prefix)
		if err != nil {
			yield("", err)
			return
		}
		l := inner.newListing(prefix, "")
		defer l.view.close()
		l.mayHurry = true
		for more, limit := true, firstPage; more; {
			began, names := time.Now(), 0
			if more, err = l.page(ctx, limit, func(name string) bool { names++; return yield(c.plain(name), nil) }); err != nil {
				yield("", err)
			}
			limit = api.NextPageLimit(names, time.Since(began))
		}
	}
}

var errTooBusy = fmt.Errorf("%w: this client creates names faster than its listing can take them in; list with another", ErrUnavailable)

// listing passes the pages of a listing through the client's record.
//
// Its view collects the names that other calls show, and that it hasn't given. Those come after the server's last page,
// or sooner if they are many. If the view overflows all the same, the listing makes another pass through the server's pages.
type listing struct {
	client *Client
	view   *view
	began  moment
	whole  bool // it began at the first page. If not, the caller alone knows what it has left out
	// mayHurry lets it give a name before that name's page. A cursor that went to another client would then give it twice.
	mayHurry, hurried bool

	cursor  string // the server's
	repeats int    // passes before this one
	forgot  bool   // the view has lost names during this pass
	slept   bool   // see sleep
	scanned bool   // only the rest is left
	rest    []string
	served  []string // the server's latest page
}

// digests is a set of names. A false match, one in 2^64 for each pair, can leave out a name only if its client was busy under the prefix.
type digests map[uint64]struct{}

var digestSeed = maphash.MakeSeed()

func (d digests) add(name string)    { d[maphash.String(digestSeed, name)] = struct{}{} }
func (d digests) remove(name string) { delete(d, maphash.String(digestSeed, name)) }

func (d digests) has(name string) bool {
	if len(d) == 0 {
		return false
	}
	_, has := d[maphash.String(digestSeed, name)]
	return has
}

func (c *Client) newListing(prefix, cursor string) *listing {
	l := &listing{client: c, view: c.record.open(aListing, prefix), cursor: cursor, whole: cursor == ""}
	c.record.mu.Lock()
	defer c.record.mu.Unlock()
	if l.began = l.view.began; l.whole {
		l.view.listed = digests{}
	}
	return l
}

// makesUp reports whether the listing adds the names that its client has seen meanwhile.
func (l *listing) makesUp() bool { return l.whole && !l.client.opts.unordered }

// page yields up to limit names. It returns false if the listing ends for any reason.
func (l *listing) page(ctx context.Context, limit int, yield func(string) bool) (more bool, err error) {
	defer l.release()
	give := func(names []string, found bool) bool {
		for _, name := range names {
			var exists bool
			if exists, err = l.admit(ctx, name, found); err != nil {
				return false
			}
			if exists && l.scanned && l.mayHurry {
				l.release() // the application's loop may write, or take its time
			}
			if exists && !yield(name) {
				return false
			}
		}
		return true
	}
	if !l.scanned {
		if !give(l.hurry(), false) {
			return false, err
		}
		var names []string
		if names, err = l.ask(ctx, limit); err != nil || !give(names, true) {
			return false, err
		}
		if l.cursor == "" {
			if err = l.settleDoubts(ctx); err == nil {
				err = l.endPass()
			}
		}
		if limit -= len(names); !l.scanned {
			if err == nil {
				err = l.review(ctx)
			}
			return err == nil, err
		}
	}
	n := min(max(limit, 0), len(l.rest))
	if !give(l.rest[:n], false) {
		return false, err
	}
	if err = l.review(ctx); err != nil {
		return false, err
	}
	if l.rest = l.rest[n:]; len(l.rest) == 0 && l.whole {
		l.showRest()
	}
	return len(l.rest) > 0, nil
}

// ask returns the server's next page, without the names that have been given.
func (l *listing) ask(ctx context.Context, limit int) (names []string, err error) {
	if err := frontend.ValidateList(l.view.name, l.cursor); err != nil {
		return nil, err
	}
	ctx, cancel := bounded(ctx)
	defer cancel()
	l.makeRoom()
	res, err := l.client.do(ctx, &pb.Request{Op: pb.Op_OP_LIST, Name: []byte(l.view.name), Cursor: []byte(l.cursor), Limit: uint32(limit)}, false)
	if err != nil {
		return nil, err
	}
	l.client.record.awaitHolds(ctx, l.view.name, true)
	if l.view.awaitPins(ctx, nil) != nil {
		return nil, gaveUp(ctx, nil)
	}
	for _, name := range res.Names {
		if l.repeats == 0 && !l.hurried || !l.view.listed.has(string(name)) {
			names = append(names, string(name))
		}
	}
	l.cursor, l.served = string(res.Cursor), names
	return names, nil
}

// hurry returns the names of a crowded view that certainly belong in the listing.
func (l *listing) hurry() (names []string) {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	if !l.mayHurry || !l.makesUp() || len(l.view.seen) <= maxSightings/2 {
		return nil
	}
	for name := range l.view.seen {
		if s, verdict := l.view.judge(name, state{absent: true}); verdict != doubtful && !s.absent {
			names, l.hurried = append(names, name), true
		}
	}
	return names
}

// makeRoom drops from the view what the next page will be no older than, unless the listing needs it at its end.
func (l *listing) makeRoom() {
	r, v := &l.client.record, l.view
	r.mu.Lock()
	defer r.mu.Unlock()
	if !l.makesUp() && len(v.listed) > maxSightings/2 {
		v.listed = nil
	}
	if l.forgot = l.forgot || v.full; l.forgot || !l.makesUp() {
		v.reset()
	} else if len(v.seen) > maxSightings/2 || len(v.swept) > 0 { // a sweep would put every newer name in doubt
		maps.DeleteFunc(v.seen, func(name string, _ *sighting) bool { return !l.mayExist(name) })
		v.began, v.swept = r.now(), nil
	}
}

func (l *listing) mayExist(name string) bool {
	s, verdict := l.view.judge(name, state{absent: true})
	return verdict == doubtful || !s.absent
}

// doubt is a name that may belong at the listing's end, with any version in which it was shown.
type doubt struct {
	name  string
	known Version
}

// settleDoubts reads the doubts. More may be shown meanwhile, so it goes on until none is left.
func (l *listing) settleDoubts(ctx context.Context) error {
	var took time.Duration
	for round := 0; ; round++ {
		began, doubts := time.Now(), l.takeDoubts(round, took)
		if len(doubts) == 0 {
			return nil
		}
		err := errTooBusy
		if round < maxListRounds {
			err = l.read(ctx, doubts)
		}
		if err != nil {
			l.returnDoubts(doubts)
			return err
		}
		took = time.Since(began)
	}
}

// takeDoubts removes from the view what a read must replace. A later round holds back what
// would cause another, but only if it will be quick, or if the rounds aren't getting any shorter.
func (l *listing) takeDoubts(round int, took time.Duration) (doubts []doubt) {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	if !l.makesUp() || l.forgot {
		return nil
	}
	for name, g := range l.view.seen {
		if _, verdict := l.view.judge(name, state{absent: true}); verdict == doubtful {
			d := doubt{name: name}
			if !g.absent { // whatever has replaced an absence comes whole
				d.known = g.Version
			}
			doubts = append(doubts, d)
			delete(l.view.seen, name)
		}
	}
	if len(doubts) > 0 && round > 0 && (len(doubts) <= doubtsAtOnce || round >= maxListRounds/2) {
		l.view.holdOthers(took)
	}
	return doubts
}

// returnDoubts is for reads that have failed. The page may be asked for again.
func (l *listing) returnDoubts(doubts []doubt) {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	for _, d := range doubts {
		l.view.doubt(d.name)
	}
}

// read leaves its answers in the view, as any call does.
func (l *listing) read(ctx context.Context, doubts []doubt) error {
	width := doubtsAtOnce
	if slices.ContainsFunc(doubts, func(d doubt) bool { return len(d.known) == 0 }) {
		width = readsAfterRefusal
	}
	for some := range slices.Chunk(doubts, width) {
		errs := make([]error, len(some))
		var all sync.WaitGroup
		for i, d := range some {
			all.Go(func() {
				_, _, err := l.client.GetIfChanged(ctx, d.name, d.known)
				errs[i] = ignoreAbsence(err)
			})
		}
		if all.Wait(); cmp.Or(errs...) != nil {
			return cmp.Or(errs...)
		}
	}
	return nil
}

func (l *listing) release() {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	l.view.releaseOthers()
}

// endPass finds the names that other calls may have shown to exist, and that no page has had.
func (l *listing) endPass() error {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	switch {
	case !l.makesUp():
		l.scanned = true
	case !l.forgot && !l.view.full:
		l.scanned = true
		l.rest = slices.DeleteFunc(slices.Collect(maps.Keys(l.view.seen)), func(name string) bool { return !l.mayExist(name) })
	case l.repeats+1 == maxListPasses:
		return errTooBusy
	default:
		l.repeats, l.forgot = l.repeats+1, false
		l.view.reset()
	}
	return nil
}

func (l *listing) showRest() {
	l.client.record.mu.Lock()
	defer l.client.record.mu.Unlock()
	if l.view.began = l.began; l.view.listed == nil {
		l.view.showRest(nil)
	} else {
		l.view.sweep(l.view.listed.has, true)
	}
}

// admit reports whether a name belongs in the listing, and if so notes it. A read settles any doubt.
func (l *listing) admit(ctx context.Context, name string, found bool) (bool, error) {
	r := &l.client.record
	r.mu.Lock()
	defer r.mu.Unlock()
	s, verdict := state{absent: !found}, inOrder
	if !l.client.opts.unordered {
		s, verdict = l.view.judge(name, s)
	}
	if l.view.draft != nil {
		l.view.draft[name] = &drafted{}
	}
	if verdict == doubtful {
		r.mu.Unlock()
		_, err := l.client.Get(ctx, name)
		r.mu.Lock()
		if s.absent = errors.Is(err, ErrNotFound); ignoreAbsence(err) != nil {
			return false, err
		}
	} else if !s.absent {
		l.view.show(name, state{partial: true})
	}
	if s.absent {
		delete(l.view.draft, name)
	} else if l.view.listed != nil {
		l.view.listed.add(name)
		delete(l.view.seen, name)
	}
	return !s.absent, nil
}
