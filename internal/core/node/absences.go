package node

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A dark region's copies are made again after a long wait, which each server counts for itself. That count begins again
// if the server is new, restarts or stalls. So servers also gossip when each absent member was last seen by any of them,
// and save that.
// No quorum depends on it: a wrong time costs some copying, and a missing one leaves the server's own count.

// Absence says since when a member has not been running. The time is the cluster clock's, which no delay of a message changes.
type Absence struct {
	Server quorum.ServerID
	Since  uint64
	Seen   bool // somebody saw it run until then; otherwise it was only first missed then
}

// better prefers the latest sighting. So a server that was cut off or paused is corrected by
// those that were not, and no report ever needs to be withdrawn. A newcomer, which has seen nothing, delays nobody.
func (a Absence) better(b Absence) Absence {
	switch {
	case a.Since == 0, b.Seen && (!a.Seen || b.Since > a.Since), !a.Seen && !b.Seen && b.Since < a.Since:
		return b
	default:
		return a
	}
}

// absence is what is known of one server's.
type absence struct {
	best  Absence
	noted time.Duration // the change of state that this server has entered in best
	named bool          // by a view, when the last plan was made
}

// absentFor is how long a member has been absent, given this server's own count. The others'
// word is taken only once that count has run for long enough to have heard of any later sighting.
func (m *membership) absentFor(id quorum.ServerID, own time.Duration) time.Duration {
	if !m.host.TimeConfirmed() {
		return own
	}
	s, now := m.servers[id], m.host.Time()
	if a := &s.absence; a.noted != s.Since() {
		missedFor := min(uint64((m.Now() - s.Since()).Microseconds()), now)
		a.noted, a.best = s.Since(), a.best.better(Absence{Server: id, Since: now - missedFor, Seen: s.firstSeenAt != 0})
	}
	if since := s.absence.best.Since; own >= timing.Partition && since != 0 && since < now {
		return max(own, time.Duration(now-since)*time.Microsecond)
	}
	return own
}

// absences is this server's report.
func (m *membership) absences() (report []Absence) {
	for _, id := range slices.Sorted(maps.Keys(m.servers)) {
		if s := m.servers[id]; s.absence.named && !s.running && s.absence.noted == s.Since() && s.absence.best.Since != 0 {
			report = append(report, s.absence.best)
		}
	}
	return report
}

func (m *membership) noteAbsences(report []Absence) {
	for _, a := range report {
		if s := m.servers[a.Server]; s != nil {
			s.absence.best = s.absence.best.better(a)
		}
	}
}

// saveAbsences follows each plan. It leaves out those that stand-ins are about to end.
func (m *membership) saveAbsences() {
	if !m.host.TimeConfirmed() {
		return
	}
	long := slices.DeleteFunc(m.absences(), func(a Absence) bool { return a.Since+uint64(timing.Partition.Microseconds()) > m.host.Time() })
	if config := &m.shards.config; !slices.Equal(long, config.Absences) {
		config.Absences = long
		m.wrote(m.host.SaveClusterConfig(*config))
	}
}

func (m *membership) restoreAbsences() {
	for _, a := range m.shards.config.Absences {
		m.server(a.Server).absence.best = a
	}
}
