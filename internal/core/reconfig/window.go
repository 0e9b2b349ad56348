package reconfig

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// window is what a pull has been told of, and has yet to copy. Its pages are fetched in chunks, which may end in any order.
//
// Invariant: copied moves past a name only when every entry that was listed up to that name is in the copy, or has been passed over.
type window struct {
	pages  []*page  // in the order of their listing
	chunks []*chunk // from being paced to being synced
	copied string
}

// page is the unfinished part of a Listing.
type page struct {
	wanted  []register.Entry // in no chunk yet
	through string           // the listing had got this far with it
	putOff  bool             // see awaitWrites
}

// chunk is one Fetch.
type chunk struct {
	id      uint64
	page    *page
	entries []register.Entry
	bytes   int // of the window
}

// hasRoom counts names and tags as well as values, so that small values fill the window too.
func (w *window) hasRoom(most *limits.Limits) bool {
	bytes := 0
	for _, c := range w.chunks {
		bytes += c.bytes
	}
	return bytes < most.PullWindow*most.FetchBytes
}

// cut makes the next chunk, of entries that are still wanted. It returns nil if there are none.
func (w *window) cut(most *limits.Limits, wants func(register.Entry) bool) *chunk {
	for _, pg := range w.pages {
		c := chunk{page: pg}
		for values := 0; !pg.putOff && len(pg.wanted) > 0 && len(c.entries) < most.FetchNames && values < most.FetchBytes; pg.wanted = pg.wanted[1:] {
			if e := pg.wanted[0]; wants(e) {
				c.entries, values = append(c.entries, e), values+e.Size
				c.bytes = min(c.bytes+e.Size+e.MessageBytes(), most.FetchBytes) // a large value must leave room for others
			}
		}
		if len(c.entries) > 0 {
			w.chunks = append(w.chunks, &c)
			return &c
		}
	}
	return nil
}

func (w *window) chunk(id uint64) *chunk {
	if i := slices.IndexFunc(w.chunks, func(c *chunk) bool { return c.id == id }); i >= 0 {
		return w.chunks[i]
	}
	return nil
}

func (w *window) end(c *chunk) {
	w.chunks = slices.DeleteFunc(w.chunks, func(x *chunk) bool {
		return x == c || plant.Bug == "a copy ends with the first of its chunks to arrive"
	})
}

// dropFinished lets the page before a finished one stand for both.
func (w *window) dropFinished() {
	for i, pg := range slices.Backward(w.pages) {
		if len(pg.wanted) > 0 || slices.ContainsFunc(w.chunks, func(c *chunk) bool { return c.page == pg }) {
			continue
		}
		if i == 0 || plant.Bug == "a pull resumes beyond a page that it has not copied" {
			w.copied = max(w.copied, pg.through)
		} else {
			w.pages[i-1].through = pg.through
		}
		w.pages = slices.Delete(w.pages, i, i+1)
	}
}

// runsLow reports whether the next page should be asked for, so that it is there when the window has room.
func (w *window) runsLow() bool {
	waiting := 0
	for _, pg := range w.pages {
		waiting += min(len(pg.wanted), 1)
	}
	return waiting < 2
}
