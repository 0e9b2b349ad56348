package votelog

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Report is what one member's log has about one write.
type Report struct {
	Complete bool        // the member remembers all that it did for the write
	Voted    Proposal    // the latest that it voted for, if any
	Stored   tags.Tag    // the write's highest tag that it knows to be stored somewhere, if any
	Departed []Departure // former members that may have had a part in the write
}

// Report is about the write with this id, none of whose tags is earlier than born.
func (l *Log) Report(id tags.WriteID, born uint64) *Report {
	report := &Report{Complete: max(l.forgotten, l.disowned) < born || plant.Bug == "a member that has forgotten its votes makes a complete report", Departed: l.departedSince(born)}
	for i := range l.entries {
		switch e := &l.entries[i]; {
		case e.Tag.WriteID() != id:
		case e.Unchecked && plant.Bug != "a vote with an unchecked date is reported":
			report.Complete = false
		case e.Stored:
			report.Stored = report.Stored.Max(e.Tag)
		case e.supersedes(report.Voted):
			report.Voted = e.Proposal
		}
	}
	return report
}

// Reports is what several members' reports on one write say together. They must all be of one view.
type Reports struct {
	Voted    Proposal // the latest in any report
	Stored   tags.Tag // the highest in any report
	Answered quorum.Set

	departures []Departure
	held       map[quorum.ServerID]tags.Tag // by the members whose reports were Complete, as they reported
}

// Add takes in the report of a member that held the given tag as it made it.
func (rs *Reports) Add(id quorum.ServerID, held tags.Tag, report *Report) {
	rs.Answered.Add(id)
	if report.Voted.supersedes(rs.Voted) {
		rs.Voted = report.Voted
	}
	rs.Stored = rs.Stored.Max(report.Stored)
	for _, d := range report.Departed {
		i := slices.IndexFunc(rs.departures, func(e Departure) bool { return e.ID == d.ID && e.Config == d.Config })
		if i < 0 {
			rs.departures = append(rs.departures, d)
		} else if d.HandedOn {
			rs.departures[i] = d
		}
	}
	if report.Complete {
		if rs.held == nil {
			rs.held = map[quorum.ServerID]tags.Tag{}
		}
		rs.held[id] = rs.held[id].Max(held)
	}
}

// Behind reports whether a member has made a complete report, but none while it held t or a higher tag.
func (rs *Reports) Behind(id quorum.ServerID, t tags.Tag) bool {
	held, complete := rs.held[id]
	return complete && held.Less(t)
}

// Reached reports whether a member has made a complete report while it held t or a higher tag.
func (rs *Reports) Reached(id quorum.ServerID, t tags.Tag) bool {
	held, complete := rs.held[id]
	return complete && !held.Less(t)
}

// Missing counts the servers that may have had a part in the write, and have not Reached t.
func (rs *Reports) Missing(view quorum.View, t tags.Tag) int {
	lost := rs.lost()
	count := len(lost)
	for _, id := range view.Members() {
		if !lost.Has(id) && !rs.Reached(id, t) {
			count++
		}
	}
	return count
}

// Awaited lists the members that have not answered, and the former members whose logs may yet be handed on.
func (rs *Reports) Awaited(view quorum.View) []quorum.ServerID {
	return slices.DeleteFunc(append(rs.lost(), view.Members()...), func(id quorum.ServerID) bool { return id == nobody || rs.Answered.Has(id) })
}

// lost lists the servers that have left, and whose logs no report has covered.
func (rs *Reports) lost() (ids quorum.Set) {
	for _, d := range rs.departures {
		if !d.HandedOn {
			ids.Add(d.ID)
		}
	}
	return ids
}
