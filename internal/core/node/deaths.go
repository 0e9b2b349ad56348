package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

const (
	// deathWindow is how far back deaths are counted.
	deathWindow = 24 * time.Hour
	// leastDeaths are needed to tell a rate from an accident.
	leastDeaths = 3
)

// deathLog remembers the servers that vanished without notice and have not come back.
type deathLog struct {
	since  time.Duration // when the count began
	deaths []death       // oldest first
}

type death struct {
	id quorum.ServerID
	at time.Duration
}

// note takes in a server's change of state.
func (l *deathLog) note(id quorum.ServerID, from, to placement.State, now time.Duration, most int) {
	l.deaths = slices.DeleteFunc(l.deaths, func(d death) bool { return d.id == id || now-d.at > deathWindow })
	if from != placement.Live || to != placement.Absent {
		return
	}
	if l.deaths = append(l.deaths, death{id, now}); len(l.deaths) > most {
		l.since, l.deaths = l.deaths[0].at, l.deaths[1:]
	}
}

// Mortality is how often this server has seen others die, and what that implies.
type Mortality struct {
	Deaths int
	Window time.Duration // in which it saw them
	// LossEvery is the mean number of seconds between lost majorities at that rate.
	// It is zero if there were too few deaths to tell.
	LossEvery float64
}

// mortality counts only servers that have been replaced. One that still holds
// shards may be behind a partition.
func (l *deathLog) mortality(c placement.Cluster, load map[quorum.ServerID]int, now time.Duration) Mortality {
	m := Mortality{Window: min(now-l.since, deathWindow)}
	for _, d := range l.deaths {
		if load[d.id] == 0 && now-d.at <= m.Window {
			m.Deaths++
		}
	}
	if m.Deaths >= leastDeaths {
		m.LossEvery = placement.LossEvery(c, m.Window/time.Duration(m.Deaths))
	}
	return m
}
