package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// namesPerSlice are looked at in one event, which takes well under a millisecond.
const namesPerSlice = 8192

// placeSearch is one member's answer to an Index that is ByPlace: the first places beyond
// Request.After that have an object, a log or a tombstone under the prefix. Its entries have only names.
//
// A transaction may move a place's only object to any other name, but never to another place. So pages
// in the order of places miss none, however long apart they are. A place's names may lie anywhere,
// so each page looks at them all. An object that moves behind that search leaves a tombstone ahead
// of it, which can't be collected until the view has changed.
type placeSearch struct {
	*coordinator
	shard    *shard
	req      Request
	epoch    quorum.Epoch
	deadline time.Duration
	reply    func(Reply)

	places []string // sorted, with one more than the page can take if there is one
}

func (c *coordinator) indexPlaces(s *shard, req *Request, reply func(Reply)) {
	p := &placeSearch{coordinator: c, shard: s, req: *req, epoch: s.View().Epoch(), deadline: c.Now() + req.Timeout, reply: reply}
	p.req.Limit = min(max(req.Limit, 1), MaxScan)
	p.searchBeyond("")
}

func (p *placeSearch) searchBeyond(after string) {
	if !p.shard.Serves() || p.shard.View().Epoch() != p.epoch || p.Now() > p.deadline {
		p.reply(Reply{ID: p.req.ID, Result: register.Result{Status: register.Unavailable}})
		return
	}
	left := namesPerSlice
	for _, run := range (logs.Span{Prefix: p.req.Name, WithLogs: true}).Runs() {
		for name := range p.shard.Copy().NamesUnder(run, after) {
			if !register.Reserved(name) {
				p.note(space.PlaceOf(name))
			}
			if left--; left == 0 {
				p.After(time.Microsecond, func() { p.searchBeyond(name) })
				return
			}
		}
	}
	page := p.page()
	p.AfterSync(func() { p.reply(page) })
}

func (p *placeSearch) note(place string) {
	if place <= p.req.After || len(p.places) > p.req.Limit && place >= p.places[p.req.Limit] {
		return
	}
	if i, found := slices.BinarySearch(p.places, place); !found {
		p.places = slices.Insert(p.places[:min(len(p.places), p.req.Limit)], i, place)
	}
}

func (p *placeSearch) page() Reply {
	page, room := Reply{ID: p.req.ID, Epoch: p.epoch}, p.limits.EntryPageBytes
	for _, place := range p.places {
		if page.More = room <= 0 || len(page.Entries) == p.req.Limit; page.More {
			break
		}
		e := register.Entry{Name: place}
		page.Entries, room = append(page.Entries, e), room-e.MessageBytes()
	}
	return page
}
