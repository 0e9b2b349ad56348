package report

import (
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// A server has its seats once it holds this much of its region's mean, and has lost them if it falls to the second share.
// The second is above zero because a fault can end before the last handover does.
const seatedShare, evictedShare = 0.5, 0.25

// addSeats names the servers that lost their seats while they ran, and counts the calls to forget one.
func (r *Report) addSeats(run *record.Run) {
	r.Evicted = []string{}
	seen, steps := observations(run), run.Workload.Occurrences()
	for _, host := range run.Hosts {
		for _, call := range host.Forgets {
			if call.Refusal == "" {
				r.Forgets++
			} else {
				r.RefusedForgets++
			}
		}
		for _, server := range host.Servers {
			stopped := func(at float64) bool {
				return slices.ContainsFunc(host.Actions, func(a record.Action) bool {
					return a.Server == server.Name && stops(steps[a.Step], a, at)
				})
			}
			if lostSeats(seen, server.ID, stopped) {
				r.Evicted = append(r.Evicted, server.Name)
			}
		}
	}
	slices.Sort(r.Evicted)
}

// stops reports whether an action has its server down, or on its way out, at some time.
func stops(step workload.Step, a record.Action, at float64) bool {
	return at >= a.At && (step.Do == workload.Replace || step.Do == workload.Remove || step.ComesBack() && at <= a.Until)
}

func lostSeats(seen []record.Observation, id string, stopped func(at float64) bool) bool {
	seated := false
	for _, o := range seen {
		held, mean := holding(o, id)
		switch {
		case stopped(o.At):
			seated = false
		case held > seatedShare*mean:
			seated = true
		case seated && held <= evictedShare*mean:
			return true
		}
	}
	return false
}

// holding gives a server's shards, and the mean of its region's servers. Both are zero if it is not listed.
func holding(o record.Observation, id string) (held, mean float64) {
	i := slices.IndexFunc(o.Members, func(m record.Member) bool { return m.ID == id })
	if i < 0 {
		return 0, 0
	}
	var shards, servers float64
	for _, m := range o.Members {
		if m.Region == o.Members[i].Region && (m.Up || m.ID == id) {
			shards, servers = shards+float64(m.Shards), servers+1
		}
	}
	return float64(o.Members[i].Shards), shards / servers
}

func (r *Report) seatFacts(t *table) {
	if len(r.Evicted) == 0 {
		t.row("evicted\tnobody")
	} else {
		t.row("evicted\t%s", strings.Join(r.Evicted, " "))
	}
	if r.Forgets+r.RefusedForgets > 0 {
		t.row("forget\tsucceeded %d times, and was refused %d times", r.Forgets, r.RefusedForgets)
	}
}
