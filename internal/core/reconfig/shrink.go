package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// A newcomer copies every value, so a swap leaves a copy that has just been read. A removal doesn't, and those who stay
// may have damage that nobody has noticed. So they read their values, and until then don't let a leaver drop its copy.
//
// The duty is saved with the view that brings it. What the reading finds is known only in memory, so the
// duty ends only once all damage is repaired. Until then each start reads the copy again.

// rereadState is how far this process has got with Record.OwesReread.
type rereadState int

const (
	rereadNotBegun rereadState = iota
	rereadUnderWay
	rereadDone
)

// rereader reads a copy's values after the shard has shrunk.
type rereader struct {
	*local
	damage *Damage

	state rereadState // of this copy
}

func (rr *rereader) endCopy() { rr.state = rereadNotBegun }

// noteShrink is told of the view that is about to be entered, and returns its Record.OwesReread.
func (rr *rereader) noteShrink(view quorum.View) bool {
	if rr.copy == nil {
		return false
	}
	before := rr.record.View.Newest()
	if len(view.Newest().Members) >= len(before.Members) || Overrules(view, before.Number) || !view.Newest().Has(rr.self) {
		return rr.record.OwesReread && !rr.readClean()
	}
	if rr.state == rereadDone {
		rr.state = rereadNotBegun
	}
	return true
}

// owed reports whether the copy may have damage that a leaver has yet to hear of.
func (rr *rereader) owed() bool { return rr.record.OwesReread && rr.state != rereadDone }

func (rr *rereader) readClean() bool { return rr.state == rereadDone && rr.copy.Damaged() == 0 }

func (rr *rereader) begin() {
	if rr.record.OwesReread && rr.votes() && rr.state == rereadNotBegun {
		rr.state = rereadUnderWay
		rr.readBeyond(rr.copy, "")
	}
}

// end leaves a copy with damage to the next change of view, or the next start.
func (rr *rereader) end() {
	invariant.Check(rr.state == rereadUnderWay, "a copy is read by one pass at a time")
	if rr.state = rereadDone; rr.readClean() {
		rr.record.OwesReread = false
		rr.save() // which follows the repairs to the disk
	}
}

// readBeyond reads the values beyond a name, a chunk in each turn. It goes on through changes of view.
func (rr *rereader) readBeyond(c *Copy, after string) {
	rr.host.Pace(func() background.Work {
		if c != rr.copy {
			return background.Work{}
		}
		most := rr.host.Limits()
		entries, more := c.Entries(after, most.FetchNames, func(register.Entry) bool { return true })
		var names []string
		bytes := 0
		for _, e := range entries {
			if bytes >= most.FetchBytes {
				more = true
				break
			}
			if after = e.Name; !e.Deleted {
				names, bytes = append(names, e.Name), bytes+e.Size
			}
		}
		next := func(versions []register.Version) {
			for i, v := range versions {
				if v.Value.Damaged && c == rr.copy {
					rr.damage.ValueDamaged(names[i], v.Tag)
				}
			}
			if more {
				rr.readBeyond(c, after)
			} else if c == rr.copy {
				rr.end()
			}
		}
		if len(names) == 0 {
			rr.host.After(0, func() { next(nil) })
		} else {
			rr.host.LoadMany(names, next)
		}
		return background.Work{Objects: len(names), Bytes: bytes}
	})
}
