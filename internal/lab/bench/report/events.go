package report

import (
	"cmp"
	"math"
	"slices"

	"github.com/theseus-mem/theseus/internal/lab/bench/record"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
)

// An event is charged with the operations that were due from a little before
// it, which it may have caught under way, until a little after it. Where events
// overlap, each is charged with all that happened.
const (
	chargedBefore = 1 // seconds
	chargedAfter  = 3
)

// Event is one occurrence of a workload's event, and what it cost.
type Event struct {
	Label   string   `json:"label"`
	Do      string   `json:"do"`
	At      float64  `json:"at_s"`
	Until   float64  `json:"until_s"`
	Skipped bool     `json:"skipped,omitempty"` // no server was free to be its target
	Servers []string `json:"servers,omitempty"`
	Drains  []Drain  `json:"drains,omitempty"`

	// After a death, seconds until other servers had all of the dead one's votes, so
	// that its shards could lose another; until every copy was complete; and until
	// nothing was moving either. Absent if that was never seen.
	Death    bool     `json:"death,omitempty"`
	Votes    *float64 `json:"votes_restored_after_s,omitempty"`
	Restored *float64 `json:"copies_restored_after_s,omitempty"`
	Settled  *float64 `json:"settled_after_s,omitempty"`

	// For an event that lasts: the operations of that time that succeeded, and the seconds from its end
	// to a window in which nothing failed, and to one in which every region was calm. Absent if none came.
	Lasted      bool     `json:"lasted,omitempty"`
	Served      float64  `json:"served_per_s,omitempty"`
	ServedShare float64  `json:"served_share,omitempty"`
	AllServed   *float64 `json:"all_served_after_s,omitempty"`
	Calm        *float64 `json:"calm_after_s,omitempty"`

	OnVictims Impact `json:"clients_of_its_servers"`
	OnOthers  Impact `json:"other_clients"`
	Waking    Waking `json:"waking,omitzero"`
}

// Drain is one server's departure with notice.
type Drain struct {
	Server     string  `json:"server"`
	Took       float64 `json:"seconds"`
	ExitCode   int     `json:"exit_code"`
	KeptNotice bool    `json:"kept_notice"`
}

// Impact is what some clients saw around an event.
type Impact struct {
	Ops      int64                    `json:"operations"`
	Failed   int64                    `json:"failed"`
	Failures map[record.Failure]int64 `json:"failures,omitempty"`
	Worst    Millis                   `json:"slowest_success_ms"`
	P99      Millis                   `json:"p99_ms,omitempty"` // while the event lasted
}

// Waking is how the clients that slept came back, or how new ones arrived.
type Waking struct {
	Clients  int    `json:"clients"`
	Slowest  Millis `json:"slowest_first_read_ms"`
	Attempts int    `json:"most_attempts_on_one_address"`
}

func (r *Report) addEvents(run *record.Run) {
	actions := map[int][]record.Action{}
	for _, host := range run.Hosts {
		for _, action := range host.Actions {
			actions[action.Step] = append(actions[action.Step], action)
		}
	}
	seen := observations(run)
	regions := map[string][]record.Histogram{}
	for _, region := range append(run.Workload.RegionNames(), all) {
		regions[region] = bySecond(run, region)
	}
	for _, step := range r.steps() {
		e := Event{Label: step.String(), Do: step.Do, At: step.At, Until: min(step.At+step.For, run.Workload.Duration)}
		e.Skipped = len(actions[step.Number]) == 0 && !step.OfClients() && step.Do != burst
		e.addActions(step, actions[step.Number], seen)
		e.addWaking(run, step)
		if !e.Skipped {
			e.addImpact(run, step, actions[step.Number])
		}
		if e.Lasted = !e.Skipped && step.For > 0; e.Lasted {
			r.addRecovery(&e, step, regions)
		}
		r.Events = append(r.Events, e)
	}
}

// calmWithin is how many times its p99 before the first event a region's may be, and count as calm.
const calmWithin = 1.5

func (r *Report) addRecovery(e *Event, step workload.Step, regions map[string][]record.Histogram) {
	seconds := regions[all]
	from, to := int(step.At), min(int(math.Ceil(step.At+step.For)), len(seconds))
	during := sum(seconds[from:to])
	succeeded := float64(during.Total() - during.Failed)
	e.Served, e.ServedShare = succeeded/float64(to-from), ratio(succeeded, float64(during.Total()))
	for at := to; at+window <= len(seconds) && e.Calm == nil; at++ {
		if sum(seconds[at:at+window]).Failed > 0 {
			continue
		}
		e.AllServed = cmp.Or(e.AllServed, new(float64(at-to)))
		if !slices.ContainsFunc(r.Latencies, func(l Latency) bool {
			return l.Class == all && Millis(sum(regions[l.Region][at:at+window]).Quantile(0.99)) > calmWithin*l.Calm
		}) {
			e.Calm = new(float64(at - to))
		}
	}
}

func (e *Event) addActions(step workload.Step, actions []record.Action, seen []record.Observation) {
	var died, noticed float64
	for i, a := range actions {
		if i == 0 {
			e.At = a.At
		}
		e.At, e.Until = min(e.At, a.At), max(e.Until, a.Until)
		if step.Do == workload.Add {
			e.Servers = append(e.Servers, a.Newcomer)
			continue
		}
		e.Servers = append(e.Servers, a.Server)
		if step.Notice > 0 {
			e.Drains = append(e.Drains, Drain{a.Server, a.Until - a.At, a.ExitCode, !a.Killed && a.ExitCode == 0})
		}
		switch {
		case step.ComesBack() && (step.Disk == "" || step.Disk == workload.DiskKept):
			e.Death, died, noticed = true, max(died, a.At), max(noticed, a.Until)
		case step.Do == workload.Restart:
			e.Death, died, noticed = true, max(died, a.At), max(noticed, a.Until, lastSeenUp(seen, a.ID))
		case a.Killed:
			e.Death, died, noticed = true, max(died, a.Until), max(noticed, a.Until, lastSeenUp(seen, a.ID))
		}
	}
	slices.Sort(e.Servers)
	if e.Death {
		named := func(m record.Member) bool {
			return m.Shards > 0 && slices.ContainsFunc(actions, func(a record.Action) bool { return a.ID == m.ID })
		}
		replaced := func(o record.Observation) bool { return !slices.ContainsFunc(o.Members, named) }
		if !step.ComesBack() { // one that restarts may keep its seats
			e.Votes = firstAfter(seen, died, died, replaced)
		}
		if e.Votes != nil {
			noticed = min(noticed, died+*e.Votes)
		}
		e.Restored = firstAfter(seen, noticed, died, func(o record.Observation) bool { return o.Degraded == 0 })
		e.Settled = firstAfter(seen, noticed, died, func(o record.Observation) bool { return o.Settled })
	}
}

// lastSeenUp matters because a cluster that hasn't yet noticed a death calls itself settled.
func lastSeenUp(seen []record.Observation, id string) float64 {
	for _, o := range slices.Backward(seen) {
		if slices.ContainsFunc(o.Members, func(m record.Member) bool { return m.ID == id && m.Up }) {
			return o.At
		}
	}
	return 0
}

func firstAfter(seen []record.Observation, after, since float64, good func(record.Observation) bool) *float64 {
	for _, o := range seen {
		if o.At > after && good(o) {
			return new(o.At - since)
		}
	}
	return nil
}

func (e *Event) addImpact(run *record.Run, step workload.Step, actions []record.Action) {
	until := e.Until
	if e.Restored != nil {
		until = max(until, e.At+*e.Restored)
	}
	var onVictims, onOthers record.Tally
	for _, load := range run.Loads {
		for at := max(int(e.At-chargedBefore), 0); at < min(int(math.Ceil(until+chargedAfter)), len(load.Seconds)); at++ {
			for address, tally := range load.Seconds[at].ByServer {
				if at < int(step.At) || float64(at) >= step.At+step.For || step.For == 0 {
					tally.Latency = record.Histogram{} // another event's
				}
				if address != "" && slices.ContainsFunc(actions, func(a record.Action) bool { return a.Address == address }) {
					onVictims.Merge(tally)
				} else {
					onOthers.Merge(tally)
				}
			}
		}
	}
	e.OnVictims, e.OnOthers = impact(onVictims), impact(onOthers)
}

func impact(t record.Tally) Impact {
	i := Impact{Ops: t.Ops, Failures: t.Failures, Worst: millis(t.Worst), P99: Millis(t.Latency.Quantile(0.99))}
	for _, n := range t.Failures {
		i.Failed += n
	}
	return i
}

func (e *Event) addWaking(run *record.Run, step workload.Step) {
	sleeps := slices.Clone(run.Arrivals)
	for _, load := range run.Loads {
		sleeps = append(sleeps, load.Sleeps...)
	}
	for _, sleep := range sleeps {
		if w := e.Waking; sleep.Step == step.Number {
			e.Waking = Waking{w.Clients + 1, max(w.Slowest, Millis(sleep.CatchUp*1000)), max(w.Attempts, sleep.Attempts)}
		}
	}
}
