package votelog

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A member that leaves a shard takes its vote log with it, and an inquiry must count it as
// missing. With a dead member that would make two, which is too many for three copies. So a
// member that leaves while it is alive hands its log to those that stay. By then the log is
// final: the copy returns no more reads, and its vote completes no quorum.

// Departure is a server's leaving of a shard.
type Departure struct {
	ID     quorum.ServerID
	Config uint64 // the last that it was in
	// HandedOn says that the reporting member has the server's log, and it covers the write.
	HandedOn bool
}

// departure is a Departure in a vote log.
type departure struct {
	Departure
	seen      uint64 // the server had no part in a write that was born after this time
	forgotten uint64 // of the log that it handed on
	at        time.Duration
}

// Final is the vote log of a copy that has left its shard.
type Final struct {
	Config    uint64 // the last that the copy was in
	Forgotten uint64
	Entries   []Entry
	Awaited   []Awaited
}

// Awaited is an earlier departure whose log a leaver never got. The leaver may be the only one to know of it.
type Awaited struct {
	Departure
	Seen uint64 // that server had no part in a write that was born after this time
}

// nobody is the id in a Departure that stands for a rise from three copies to five. Two members
// were a quorum for the writes before the rise. An inquiry into such a write may therefore miss only
// one member, where five copies allow two. This departure is never handed on, so it uses up the other.
const nobody quorum.ServerID = 0

// ViewChanged notes who has left between two views.
//
// A copy was filled in none of the handovers that it has slept through. So it is not one of the majority
// that answers for their departures, and its log stays good without them (spec/departure.pml).
func (l *Log) ViewChanged(self quorum.ServerID, before, after quorum.View) {
	was, is := len(before.Current.Members)/2+1, len(after.Current.Members)/2+1
	skips := after.Current.Number > before.Current.Number+1
	slept := skips && before.Has(self) && after.Current.Number/quorum.RecoveryLeap == before.Current.Number/quorum.RecoveryLeap
	if slept && before.Joint() { // it may have been filled in that handover, which only an install can have ended
		installed := quorum.View{Current: before.Next}
		l.ViewChanged(self, before, installed)
		l.ViewChanged(self, installed, after)
		return
	}
	if after.Has(self) {
		l.ForgotUntil(l.disowned)
	}
	switch {
	case before.Current.Number == 0, slept && after.Has(self):
		return
	case skips && !after.Has(self) && !(before.Joint() && before.Has(self)):
		l.disowned = l.seen
		l.recordForgotten(l.seen)
		return
	case skips, is > was && (was != 2 || is != 3):
		// This copy can't say who took part in the writes so far, or how many made a quorum.
		l.ForgotUntil(l.seen)
		return
	case is > was:
		if plant.Bug != "a retry forgets that its write began with three copies" {
			l.addDeparture(Departure{ID: nobody, Config: before.Current.Number}, l.seen)
		}
	}
	for id := range before.Others(self) {
		if !after.Has(id) {
			l.addDeparture(Departure{ID: id, Config: before.Current.Number}, l.seen)
		}
	}
}

func (l *Log) addDeparture(d Departure, seen uint64) {
	l.host.KeepLogRecord(Record{Kind: Departed, Time: seen, Departure: d})
	if i := slices.IndexFunc(l.departures, func(e departure) bool { return e.ID == d.ID && e.Config == d.Config }); i >= 0 {
		l.departures[i].seen = max(l.departures[i].seen, seen)
		return
	}
	l.departures = append(l.departures, departure{Departure: d, seen: seen, at: l.host.Now()})
	l.trimLater()
}

// maxAwaited bounds Final.Awaited, since a departure with a time that is far ahead could be handed on for ever.
const maxAwaited = 8

// Final is for a copy that knows durably that config was its last.
func (l *Log) Final(config uint64) *Final {
	final := &Final{Config: config, Forgotten: l.forgotten}
	// An inherited entry begins a new life in its heir's log, so age is judged here by the tag.
	oldest := l.host.Time() - min(l.host.Time(), uint64(timing.RetryWindow.Microseconds()))
	for _, d := range l.departures { // this copy may be the only one to know of them
		if d.HandedOn { // what that log lacked is still its own server's gap. As this copy's, it would count twice
			d.HandedOn, d.seen = false, min(d.seen, d.forgotten)
		}
		switch {
		case d.Config == config: // whoever knows that this copy has left knows of these too
		case d.seen < oldest || len(final.Awaited) == maxAwaited:
			final.Forgotten = max(final.Forgotten, d.seen)
		default:
			final.Awaited = append(final.Awaited, Awaited{d.Departure, d.seen})
		}
	}
	for i, e := range l.entries {
		if i < len(l.entries)-l.host.Limits().HandedOn || e.Tag.Time < oldest || e.Unchecked {
			final.Forgotten = max(final.Forgotten, e.Tag.Time)
		} else {
			if plant.Bug != "a member that leaves hands on an empty log" {
				final.Entries = append(final.Entries, e.Entry)
			}
		}
	}
	return final
}

// Inherit adds the log of a member that has left to this copy's own.
func (l *Log) Inherit(from quorum.ServerID, final *Final) {
	if l.awaited(from, final.Config) < 0 {
		return
	}
	// The members' logs overlap, and would multiply with each handover if they were simply joined.
	lacks := make(map[Entry]bool, len(final.Entries))
	for _, e := range final.Entries {
		lacks[e] = true
	}
	for _, e := range l.entries {
		delete(lacks, e.Entry)
	}
	for _, e := range final.Entries {
		if lacks[e] {
			l.Add(e)
		}
	}
	for _, a := range final.Awaited {
		l.addDeparture(a.Departure, a.Seen)
	}
	l.noteHandedOn(from, final.Config, final.Forgotten) // last, in case the process is killed
}

// Awaits is the last configuration of a server that has lately left, if its log has not been handed on, or else zero.
func (l *Log) Awaits(id quorum.ServerID) (config uint64) {
	var last Departure
	for _, d := range l.departures {
		if d.ID == id && d.Config > last.Config {
			last = d.Departure
		}
	}
	if last.HandedOn {
		return 0
	}
	return last.Config
}

// awaited returns the index of a departure whose log has not been handed on, or -1.
func (l *Log) awaited(id quorum.ServerID, config uint64) int {
	return slices.IndexFunc(l.departures, func(d departure) bool { return d.Departure == Departure{ID: id, Config: config} })
}

func (l *Log) noteHandedOn(id quorum.ServerID, config, forgotten uint64) {
	if i := l.awaited(id, config); i >= 0 {
		d := &l.departures[i]
		d.HandedOn, d.forgotten = true, forgotten
		l.host.KeepLogRecord(Record{Kind: Departed, Time: forgotten, Departure: d.Departure})
	}
}

// departedSince lists those who may have had a part in a write that was born at that time.
func (l *Log) departedSince(born uint64) (departed []Departure) {
	for _, d := range l.departures {
		if d.seen >= born && plant.Bug != "a retry overlooks the members that have left" {
			d.HandedOn = d.HandedOn && max(d.forgotten, l.forgotten, l.disowned) < born
			departed = append(departed, d.Departure)
		}
	}
	return departed
}
