package update

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A step on a log has the name of the log's head, and depends on nothing else. A trim moves the head at once,
// however many entries it drops. The step deletes a few of those, and the sequencer sweeps the rest in later commits.
//
// Invariant: every proposal has the head of each log that is not yet swept. So whoever adopts the proposal
// goes on sweeping. Somebody does even if the place is never used again, since a proposal has to be retired.
// The exception is a log for which the fullest proposal has no room. If its sequencer is replaced just then, its sweep waits for its next step.

// sweptByStep is more than an append adds, so a log that keeps a fixed count needs no other sweep.
const sweptByStep = 2

// sweepRate is in bytes a second, or some 8,000 entries. It matters where a round trip is short.
const sweepRate = 1 << 20

// OnLog reports whether the action is a step on a log.
func (a Action) OnLog() bool { return a >= Append && a <= RestoreLog }

func (d *draft) applyToLog(s *Step, now uint64) Verdict {
	log := logs.Owner(s.Name)
	before, _ := logs.Decode(d.known[s.Name].Value.Data)
	h, found := logs.Decode(d.get(s.Name).Value.Data)
	if !found && s.Action.Deletes() {
		return Applied
	} else if !found {
		if h = logs.New(d.revision); plant.Bug == "a new log uses the indexes of the one before" {
			h = logs.New(1)
		}
	}
	d.put(s.Name, register.Value{}) // so that it comes before its entries: see onlySweeps
	switch s.Action {
	case Trim:
		h.Trim(s.Delta)
	case DeleteLog:
		h.Delete()
	case Retain:
		h.Retain(logs.Retention{Keep: s.Keep, TTL: s.TTL})
	case RestoreLog:
		if !d.restore(&h, s, now) {
			return ConditionFailed
		}
	default:
		entry := valueOf(logs.Entry{Time: now, Writer: s.Writer, Value: s.Value.Data, Sum: s.Value.Sum}.Encode())
		if entry.Expires = h.Append(now); plant.Bug == "an append forgets how much its log keeps" {
			h.Retention = logs.Retention{}
		}
		d.add(logs.EntryName(log, h.Last), entry)
		d.noteTotal(h.Number(h.Last))
	}
	d.sweep(s.Name, h, min(h.Swept+sweptByStep, before.Last)) // followers are to see this transaction's entries
	return Applied
}

// restore takes a record from a backup: a head, and after that each of its entries.
func (d *draft) restore(h *logs.Head, s *Step, now uint64) bool {
	if s.Delta == 0 {
		saved, ok := logs.Decode(s.Value.Data)
		return ok && h.Restore(saved, d.revision)
	}
	index, entry := h.Base+uint64(s.Delta), register.Value{Data: s.Value.Data, Sum: s.Value.Sum}
	if h.Restored == 0 || !h.Has(index) {
		return false
	}
	if s.TTL > 0 {
		entry.Expires = register.Sooner(now+micros(s.TTL), s.ExpiresBy, now)
	}
	h.NoteExpiry(entry.Expires)
	d.put(logs.EntryName(logs.Owner(s.Name), index), entry)
	return true
}

// withHeads has the sequencer read the head of each entry that a step names, since an entry's expiry may move that.
func withHeads(steps []Step) []Step {
	for _, s := range steps {
		if _, isEntry := logs.Index(s.Name); !isEntry {
			continue
		}
		if head := logs.HeadName(logs.Owner(s.Name)); steps[len(steps)-1].Name != head {
			steps = append(steps, Step{Name: head, Update: Update{Action: Check}})
		}
	}
	return steps
}

// mostAged bounds the entries that one expiry looks at.
const mostAged = 1024

// ageLog follows the expiry of an entry. It trims all of the log's oldest entries that are overdue, so that they are swept together,
// and readers start beyond them. An entry never changes, so this member's own copy is proof of that.
// While other logs fill a sweep, the head only follows the entries that have gone.
func (s *sequencer) ageLog(d *draft, entry string, now uint64) {
	log := logs.Owner(entry)
	h, _ := logs.Decode(d.get(logs.HeadName(log)).Value.Data)
	before, mayTrim := h.Trimmed, s.ledger.unswept[logs.HeadName(log)].Unswept() || !s.sweepIsFull() || plant.Bug == "expiries add any number of logs to a sweep"
	for h.Trimmed < min(h.Last, before+mostAged) {
		name := logs.EntryName(log, h.Trimmed+1)
		e := s.reg.Entry(name)
		if e.Deleted = e.Deleted || d.find(name) >= 0; !e.Deleted && !(mayTrim && register.Value{Expires: e.Expires}.Overdue(now)) {
			break
		}
		if e.Deleted && !h.Unswept() {
			h.Swept++
		}
		h.Trimmed++
	}
	if h.Trimmed > before {
		d.put(logs.HeadName(log), valueOf(h.Encode()))
	}
}

// sweep deletes the trimmed entries up to an index, and stores the head. Nothing is left of a deleted log in the end.
func (d *draft) sweep(name string, h logs.Head, upTo uint64) {
	for h.Swept < min(h.Trimmed, upTo) {
		h.Swept++
		d.add(logs.EntryName(logs.Owner(name), h.Swept), register.Value{Deleted: true})
	}
	if h.Exists() || h.Unswept() && plant.Bug != "a deleted log's head goes before its entries" {
		d.put(name, valueOf(h.Encode()))
	} else {
		d.put(name, register.Value{Deleted: true})
	}
}

// onlySweeps reports whether all that a commit does is to drop entries that were trimmed before, or are overdue. Nobody needs to replay that.
func (c Commit) onlySweeps() bool {
	_, isEntry := logs.Index(c[0].Name)
	return isEntry && c[0].Value.Deleted && !slices.ContainsFunc(c, func(o Object) bool { return !logs.IsRecord(o.Name) })
}

// sweeper is the logs of a place that have entries to delete.
type sweeper struct {
	unswept map[string]logs.Head
	sweptAt uint64        // the revision of the latest sweep
	pacedAt time.Duration // and its time
}

// noteHeads must be given every commit that joins the proposal, but for those from before a recovery.
// A copy may have a later head than theirs, so the sweep of such a log waits for its next step.
func (w *sweeper) noteHeads(c Commit) {
	for _, o := range c {
		if !logs.IsHead(o.Name) {
			continue
		}
		if h, _ := logs.Decode(o.Value.Data); h.Unswept() {
			w.unswept[o.Name] = h
		} else {
			delete(w.unswept, o.Name)
		}
	}
}

// earliestHead is the revision of the first commit without which the proposal would lack the head of a log that is not yet swept.
func (l *ledger) earliestHead() (revision uint64) {
	later := map[string]bool{}
	for _, c := range slices.Backward(l.commits) {
		for _, o := range c {
			if l.unswept[o.Name].Unswept() && !later[o.Name] {
				later[o.Name], revision = true, c.Revision()
			}
		}
	}
	return revision
}

func (l *ledger) sweepIsDue() bool { return len(l.unswept) > 0 && l.sweptAt <= l.base }

// sweepBytes is about the size of a sweep. A proposal has one at most, so clients keep most of it.
func (s *sequencer) sweepBytes() int { return s.limits.Place.ProposalBytes / 32 }

// recordBytes is about what a head, or the tombstone of one of its entries, takes in a commit.
func recordBytes(head string) int { return Object{Name: head}.Bytes() + 32 }

// sweepLogs comes between trim and every proposal.
func (s *sequencer) sweepLogs() {
	l := s.ledger
	if !l.sweepIsDue() {
		return
	}
	var d draft
	bytes := min(s.sweepBytes(), int((s.host.Now()-l.pacedAt).Seconds()*sweepRate))
	room := mostProposedBytes - l.bytes - proposalBytes(register.Version{}, &s.outcomes) - 2*s.sweepBytes()
	for _, name := range slices.Sorted(maps.Keys(l.unswept)) {
		if room -= 2 * recordBytes(name); room < 0 && len(d.commit) > 0 && plant.Bug != "a sweep takes more room than its proposal has" {
			break
		}
		h := l.unswept[name]
		d.sweep(name, h, h.Swept+1+uint64(bytes/len(l.unswept)/recordBytes(name)))
	}
	l.sweptAt, l.pacedAt = s.commit(d.commit, 0, plainMark).Time, s.host.Now()
}

// sweepSoon has a proposal made for the next sweep, unless one is coming.
func (s *sequencer) sweepSoon() {
	if s.ledger.sweepIsDue() && len(s.ready) == 0 {
		s.sequence(request{update: &Update{Action: advance}, origin: s.self}, s.host.Now()+timing.Stall, nil)
	}
}

func (s *sequencer) sweepIsFull() bool {
	bytes := 0
	for name := range s.ledger.unswept {
		bytes += recordBytes(name)
	}
	return bytes > s.sweepBytes()
}

// maySweep keeps a sweep, and so a proposal, within bounds. While logs already fill a sweep, it refuses a commit that adds to them or is very large.
func (s *sequencer) maySweep(c Commit) bool {
	return !s.sweepIsFull() || c.bytes() <= mostCommitBytes/2 && !slices.ContainsFunc(c, func(o Object) bool {
		h, _ := logs.Decode(o.Value.Data)
		return logs.IsHead(o.Name) && h.Unswept() && !s.ledger.unswept[o.Name].Unswept()
	})
}
