package reconfig

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// local is what all the parts of a Shard have in common: this server's record and copy, and its ways to
// send and to wait. Its role and its voice change only in state.go.
type local struct {
	self   quorum.ServerID
	host   Host
	parent parent

	record Record
	copy   *Copy // nil in roleNone
	role   Role
	voice  voice

	era        uint64       // see Era
	rangeEnd   uint64       // the last configuration in which the copy's answers count
	caughtUpIn quorum.Epoch // see noteCaughtUp
	past       Past         // zero once the copy has been woken

	madeHeir    bool   // by a recovery, since the server started
	inheritedIn uint64 // the configuration that it has then been forced into
}

// parent is all that a part may ask of the Shard as a whole.
type parent interface {
	Learn(quorum.View)
	Receive(from quorum.ServerID, epoch quorum.Epoch, m Message)
	advance()
	mend()
	mayDrop() bool
	makeRoom() bool
	expectData()
	openCopy()
	endEra()
	endCopy()
}

// View is the newest view that this server has heard of.
func (l *local) View() quorum.View { return l.record.View }

// Record is what this server keeps on disk for the shard.
func (l *local) Record() Record { return l.record }

// Copy is nil unless this server holds the shard, or is warming.
func (l *local) Copy() *Copy { return l.copy }

// Era changes with the view, and when the copy is dropped or orphaned. Whatever was under way then ends.
func (l *local) Era() uint64 { return l.era }

func (l *local) beginEra() {
	l.era++
	l.parent.endEra()
}

// InEra wraps f so that it does nothing once the era has ended.
func (l *local) InEra(f func()) func() {
	began := l.era
	return func() {
		if l.era == began {
			f()
		}
	}
}

func (l *local) after(d time.Duration, f func()) { l.host.After(d, l.InEra(f)) }

func (l *local) afterSync(f func()) { l.host.AfterSync(l.InEra(f)) }

// PaceInEra runs a slice of background work in its turn, unless the era has ended meanwhile.
func (l *local) PaceInEra(f func() background.Work) {
	began := l.era
	l.host.Pace(func() background.Work {
		if l.era != began {
			return background.Work{}
		}
		return f()
	})
}

// LoadInEra reads objects in bulk. It calls done unless the era has ended meanwhile.
func (l *local) LoadInEra(names []string, done func([]register.Version)) {
	began := l.era
	l.host.LoadMany(names, func(versions []register.Version) {
		if l.era == began {
			done(versions)
		}
	})
}

// inTurn goes through a page of names as background work.
func (l *local) inTurn(names int, f func()) {
	l.PaceInEra(func() background.Work {
		f()
		return background.Work{Objects: names / namesPerObject}
	})
}

// NewID returns a number for a request, which no other is likely to have.
func (l *local) NewID() uint64 {
	boot, seq := l.host.Unique()
	return boot + seq
}

// tell sends m, to this server like any other.
func (l *local) tell(id quorum.ServerID, m Message) {
	if id != l.self {
		l.host.Tell(id, m)
		return
	}
	l.after(0, func() { l.parent.Receive(id, l.record.View.Epoch(), m) })
}

func (l *local) tellAll(ids []quorum.ServerID, m Message) {
	for _, id := range ids {
		l.tell(id, m)
	}
}

// configRange is the range of configurations in which this copy's answers count.
//
// It ends one past the newest configuration that names this server, because a
// member that stays in the successor keeps the same copy. Once the server has
// been removed the range stops growing. A removed copy may have missed a delete,
// so its messages must stay behind the fence of any later tombstone GC.
func (l *local) configRange() quorum.ConfigRange {
	switch view := l.record.View; {
	case l.record.Since == 0:
		return quorum.ConfigRange{}
	case view.Next.Has(l.self):
		l.rangeEnd = view.Next.Number + 1
	case view.Current.Has(l.self) || l.record.Consent != nil || plant.Bug == "a removed copy's config range keeps growing":
		l.rangeEnd = view.Current.Number + 1
	}
	return quorum.ConfigRange{From: l.record.Since, To: l.rangeEnd}
}

// lastMember is the newest configuration that is known to have had this copy.
func (l *local) lastMember() uint64 {
	switch view := l.record.View; {
	case view.Next.Has(l.self):
		return view.Next.Number
	case view.Current.Has(l.self):
		return view.Current.Number
	}
	return l.record.LastMember
}

func (l *local) lacks(e register.Entry) bool { return l.copy.Entry(e.Name).Tag.Less(e.Tag) }

func (l *local) raiseHorizon(h register.Horizon) {
	if h = h.Max(l.record.Horizon); h != l.record.Horizon {
		l.record.Horizon = h
		l.save()
		l.copy.SetHorizon(l.copyHorizon())
	}
}

// RaiseCutoff makes the shard its copy's register.Owner.
func (l *local) RaiseCutoff(cutoff uint64, synced func()) {
	l.raiseHorizon(register.Horizon{Cutoff: cutoff})
	l.host.AfterSync(synced)
}
