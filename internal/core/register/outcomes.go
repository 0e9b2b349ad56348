package register

import (
	"encoding/binary"
	"slices"
	"time"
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
	paging    bool      // the first pageSize of recent are being written to a page
	byID      map[Tag]outcome
	losers    losers // who is due to win next (turns.go)
}

type outcome struct {
	id      Tag
	verdict Verdict
	tag     Tag   // of the version that it made
	total   int64 // after an Add
}

type page struct {
	number uint64 // part of its name
	newest uint64 // the latest ID.Time in it
	ids    []Tag  // kept in memory only
}

// window is how long an update may be sent again, in microseconds.
func (r *Replica) window() uint64 { return uint64(r.limits.OutcomeWindow.Microseconds()) }

// mayForget reports whether a record that is a window old by the clock really is. Just after
// the clock has jumped, every record looks old, even those of updates that are under way.
func (r *Replica) mayForget() bool { return r.host.SinceClockJump() >= r.limits.OutcomeWindow }

func (out outcome) result(u *Update) Result {
	v := Version{Tag: out.tag}
	if u.Action == Add {
		v.Value = counter(out.total)
	}
	return Result{Version: v}
}

func (t *outcomes) record(out outcome) {
	if !out.id.IsZero() {
		t.recent = append(t.recent, out)
		t.index(out)
	}
}

func (t *outcomes) index(out outcome) {
	if t.byID == nil {
		t.byID = map[Tag]outcome{}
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

func (t *outcomes) forget(ids ...Tag) {
	for _, id := range ids {
		t.forgotten = max(t.forgotten, id.Time+1)
		delete(t.byID, id)
	}
}

func pageName(object string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(pagePrefix), number)) + object
}

// tidyOutcomes forgets the outcomes that are older than the window, and starts a page if one is full.
func (r *Replica) tidyOutcomes(o *object, s *sequencer) {
	t, now := &s.outcomes, r.host.Time()
	old := func(time uint64) bool { return time+r.window() < now && r.mayForget() }
	for len(t.pages) > r.limits.OutcomePages || len(t.pages) > 0 && old(t.pages[0].newest) {
		t.forget(t.pages[0].ids...)
		t.pages = slices.Delete(t.pages, 0, 1)
	}
	for len(t.recent) > r.limits.RecentOutcomes || !t.paging && len(t.recent) > 0 && old(t.recent[0].id.Time) {
		t.forget(t.recent[0].id)
		t.recent = t.recent[1:]
	}
	size := r.limits.OutcomePage
	// Rivals that replace each other before a proposal is chosen would each write the same outcomes again.
	if t.paging || len(t.recent) < size || s.chosen == 0 {
		return
	}
	// A page takes all that have piled up, so that one page a round trip always keeps up.
	full := t.recent[:min(len(t.recent), 16*size)]
	boot, seq := r.host.Unique()
	p := page{number: boot + seq}
	for _, out := range full {
		p.newest, p.ids = max(p.newest, out.id.Time), append(p.ids, out.id)
	}
	v := Version{Tag{Time: max(now, r.horizon.Floor), Boot: boot, Seq: seq}, valueOf(appendOutcomes(nil, full))}
	v.Value.Expires = p.newest + 2*r.window()
	name := pageName(o.name, p.number)
	r.keepInternal(name, v)
	t.paging = true
	for _, id := range r.view.Members() { // so that any member can take over without fetching it
		if written := r.activate(name); id != r.self {
			r.push(written, written.peer(id), WantHolds)
		}
	}
	r.awaitPage(o, s, p, v.Tag)
}

// awaitPage moves a page's outcomes out of the proposals once a quorum holds the page. If that
// is slow, it waits on while the sequencer has work: a second page would only add to the load.
func (r *Replica) awaitPage(o *object, s *sequencer, p page, tag Tag) {
	t := &s.outcomes
	r.readAtLeast(r.activate(pageName(o.name, p.number)), tag, tag, r.host.Now()+time.Second+4*r.quorumTimeout(), func(stored Result) {
		if stored.Status == Unavailable {
			r.later(0, o, func(o *object) {
				if t.paging = o.updates().sequencer == s && s.busy(); t.paging {
					r.awaitPage(o, s, p, tag)
				}
			})
		} else if t.paging = false; stored.Status == OK && len(t.recent) >= len(p.ids) && t.recent[0].id == p.ids[0] {
			t.pages, t.recent = append(t.pages, p), t.recent[len(p.ids):]
		}
	})
}

// recover is a new sequencer's step between its promises and its first proposal. It reads every
// page of outcomes, so that it recognises any repeated update, and the object too if reread is set.
func (r *Replica) recover(o *object, s *sequencer, reread bool) {
	t, left := &s.outcomes, len(s.outcomes.pages)+1
	done := func() {
		if left--; left == 0 {
			s.state = leading
			r.proposeSoon(o, s)
		}
	}
	if reread {
		left, s.reading = left+1, s.reading+1
		r.readNow(o, s.deadline, r.readFor(o, s, done))
	}
	for i := range t.pages {
		p := &t.pages[i]
		r.readPage(pageName(o.name, p.number), s.deadline, func(res Result) {
			if res.Status != OK {
				return
			}
			d := decoder{b: res.Version.Value.Data}
			outs := d.outcomes()
			if d.failed { // the page has expired
				t.forgotten = max(t.forgotten, p.newest+1)
			}
			for _, out := range outs {
				t.index(out)
				p.ids = append(p.ids, out.id)
			}
			done()
		})
	}
	done()
}

// readPage needs no quorum if this copy has the page, because a page never changes.
func (r *Replica) readPage(name string, deadline time.Duration, done func(Result)) {
	if e := r.Entry(name); e.Tag.IsZero() || e.Deleted {
		r.Read(name, Tag{}, deadline, done)
		return
	}
	r.host.Load(name, func(v Version) {
		switch {
		case r.closed:
		case len(v.Value.Data) > 0:
			done(Result{Version: v})
		default: // not synced yet, or damaged
			r.Read(name, Tag{}, deadline, done)
		}
	})
}
