package update

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// outcomes is an object's completion records, as in RIFL: what became of each recent
// update. It is part of the state that the members agree on.
//
// Invariant: if an update has been decided and its ID.Time is at least forgotten,
// then its outcome is here. An older update is refused, however late it comes.
//
// A hot object has tens of thousands of outcomes, and every proposal can't carry
// them all. So a proposal has only the newest, and names the pages that hold the
// rest. A page is an internal object that is written once. It is named only after a
// quorum holds it, and is read only by a new sequencer.
type outcomes struct {
	forgotten uint64
	pages     []page    // oldest first
	recent    []outcome // in no page yet; oldest first
	paging    bool      // the first of recent are being written to a page
	byID      map[register.Tag]outcome
	losers    losers // who is due to win next (turns.go)

	totalsBytes int // of recent
}

type outcome struct {
	id      register.Tag
	verdict Verdict
	tag     register.Tag // of the version that it made
	total   int64        // after an Add
	expires uint64       // of that version
	inPlace bool         // it is a sequenced place's
	totals  string       // after a transaction, as in its Receipt
}

type page struct {
	number uint64         // part of its name
	newest uint64         // the latest ID.Time in it
	ids    []register.Tag // kept in memory only
}

// window is how long an update may be sent again, in microseconds.
func (m *Member) window() uint64 { return micros(m.limits.OutcomeWindow) }

// MayForget reports whether a record that is a window old by the clock really is. Just after
// the clock has jumped, every record looks old, even those of updates that are under way.
func (m *Member) MayForget() bool { return m.host.SinceClockJump() >= m.limits.OutcomeWindow }

func (out outcome) result(u *Update) Result {
	v := register.Version{Tag: out.tag}
	if u.Action == Add {
		v.Value = counter(out.total)
	} else if u.Action == Transact {
		v.Value = valueOf([]byte(out.totals))
	}
	v.Value.Expires = out.expires
	return Result{Result: register.Result{Version: v}}
}

func (t *outcomes) record(out outcome) {
	if !out.id.IsZero() {
		t.recent = append(t.recent, out)
		t.totalsBytes += len(out.totals)
		t.index(out)
	}
}

func (t *outcomes) dropRecent(n int) {
	for _, out := range t.recent[:n] {
		t.totalsBytes -= len(out.totals)
	}
	t.recent = t.recent[n:]
}

func (t *outcomes) index(out outcome) {
	if t.byID == nil {
		t.byID = map[register.Tag]outcome{}
	}
	t.byID[out.id] = out
}

// newest is a time that no decided update's ID.Time is above.
func (t *outcomes) newest() uint64 {
	newest := t.forgotten
	for _, p := range t.pages {
		newest = max(newest, p.newest)
	}
	for _, out := range t.recent {
		newest = max(newest, out.id.Time)
	}
	return newest
}

func (t *outcomes) forget(ids ...register.Tag) {
	for _, id := range ids {
		if plant.Bug != "a forgotten update is applied again" {
			t.forgotten = max(t.forgotten, id.Time+1)
		}
		delete(t.byID, id)
	}
}

// old reports whether an update that was made at this time can no longer be sent again.
func (m *Member) old(time uint64) bool { return time+m.window() < m.host.Time() && m.MayForget() }

// forgetOld forgets the outcomes that are older than the window, and the oldest pages if there are too many.
func (s *sequencer) forgetOld() {
	t := &s.outcomes
	for len(t.pages) > s.limits.OutcomePages || len(t.pages) > 0 && s.old(t.pages[0].newest) {
		t.forget(t.pages[0].ids...)
		t.pages = slices.Delete(t.pages, 0, 1)
	}
	for !t.paging && len(t.recent) > 0 && s.old(t.recent[0].id.Time) {
		t.forget(t.recent[0].id)
		t.dropRecent(1)
	}
}

// startPage writes the oldest recent outcomes to a page, if there are enough.
func (s *sequencer) startPage() {
	t, size := &s.outcomes, min(s.limits.OutcomePage, s.limits.RecentOutcomes)
	// Rivals that replace each other before a proposal is chosen would each write the same outcomes again.
	if t.paging || len(t.recent) < size && t.totalsBytes <= s.limits.Place.TotalsBytes || !s.won {
		return
	}
	// A page takes all that have piled up, so that one page a round trip always keeps up.
	full := t.recent[:min(len(t.recent), 16*size)]
	boot, seq := s.host.Unique()
	p := page{number: boot + seq}
	for _, out := range full {
		p.newest, p.ids = max(p.newest, out.id.Time), append(p.ids, out.id)
	}
	tag, value := register.Tag{Time: max(s.host.Time(), s.reg.Horizon().Floor), Boot: boot, Seq: seq}, valueOf(appendOutcomes(nil, full))
	value.Expires, t.paging = p.newest+2*s.window(), true
	s.reg.Publish(pageName(s.name, p.number), register.Version{Tag: tag, Value: value})
	s.awaitPage(p, tag)
}

// awaitPage moves a page's outcomes out of the proposals once a quorum holds the page. If that
// is slow, it waits on while the sequencer has work: a second page would only add to the load.
func (s *sequencer) awaitPage(p page, tag register.Tag) {
	t := &s.outcomes
	s.reg.Propagate(pageName(s.name, p.number), tag, s.host.Now()+time.Second+4*s.quorumTimeout(), func(stored register.Result) {
		if stored.Status == register.Unavailable {
			s.after(0, func() {
				if t.paging = s.busy(); t.paging {
					s.awaitPage(p, tag)
				}
			})
		} else if t.paging = false; stored.Status == register.OK {
			t.pages = append(t.pages, p)
			t.dropRecent(len(p.ids))
			s.makeRoom()
			s.proposeSoon()
		}
	})
}

// readPage takes in a page's outcomes.
func (s *sequencer) readPage(p *page, done func()) {
	read := func(res register.Result) {
		if res.Status != register.OK {
			return
		}
		d := decoder{b: res.Version.Value.Data}
		outs := d.outcomes()
		if d.failed { // the page has expired
			s.outcomes.forgotten = max(s.outcomes.forgotten, p.newest+1)
		}
		for _, out := range outs {
			if plant.Bug != "a new sequencer ignores the pages of outcomes" {
				s.outcomes.index(out)
			}
			p.ids = append(p.ids, out.id)
		}
		done()
	}
	if s.old(p.newest) { // so a page that no member can read holds updates up for one window at most
		read(register.Result{})
	} else {
		s.reg.Read(pageName(s.name, p.number), register.Tag{}, s.deadline, read)
	}
}
