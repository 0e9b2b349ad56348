package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	// SnapshotLead is how many seconds old the old disk of a restart is.
	SnapshotLead = 5
	// slack is the seconds allowed for a server to start, or for a disk to be wiped.
	slack = 1
)

// Site is a region, or one zone of it.
type Site struct{ Region, Zone string }

// Contains reports whether the other site is this one, or lies within it. The zero Site is everywhere.
func (s Site) Contains(other Site) bool {
	return (s.Region == "" || s.Region == other.Region) && (s.Zone == "" || s.Zone == other.Zone)
}

// sites are a region's zones. A lone zone has no name.
func (w *Workload) sites(region string) []Site {
	if w.Zones <= 1 {
		return []Site{{Region: region}}
	}
	sites := make([]Site, w.Zones)
	for i := range sites {
		sites[i] = Site{region, region + "-" + strconv.Itoa(i+1)}
	}
	return sites
}

// Seat is a place for one server. A slot is a machine, or a share of one.
type Seat struct {
	Site
	ID   int
	Slot int
}

// Layout says where the servers are.
type Layout struct {
	Slots  int // in each region
	Seats  []Seat
	NextID int
}

// FirstLayout deals the servers to the regions, and then to their slots.
// Slots that are left over are spares.
func (w *Workload) FirstLayout(slots int) Layout {
	regions := w.RegionNames()
	layout := Layout{Slots: slots, NextID: w.Servers}
	for i := range w.Servers {
		sites, nth := w.sites(regions[i%len(regions)]), i/len(regions)
		layout.Seats = append(layout.Seats, Seat{ID: i, Site: sites[nth%len(sites)], Slot: nth % slots})
	}
	return layout
}

// Step is one occurrence of an event.
type Step struct {
	Event
	Number    int
	Site      Site // to which it is confined
	Victims   []Seat
	Newcomers []Seat // for replace, one for each victim
	// HotRegions says where to look for a hot-replica step's victims, in order.
	// Only the cluster knows who they are, so such a step leaves the layout
	// alone: a newcomer takes its victim's seat.
	HotRegions []string
}

// Apply makes the step's lasting changes.
func (l *Layout) Apply(step Step) {
	if step.Do == Replace || step.Do == Remove {
		l.Seats = slices.DeleteFunc(slices.Clone(l.Seats), func(s Seat) bool { return slices.Contains(step.Victims, s) })
	}
	l.Seats = slices.Concat(l.Seats, step.Newcomers)
	l.NextID += len(step.Newcomers)
}

// Occurrences lists every time that an event happens in the run, in order.
func (w *Workload) Occurrences() []Step {
	var steps []Step
	for i, event := range w.Events {
		// Each event has a stream of its own, so that adding one leaves the others' times alone.
		random := rand.New(rand.NewPCG(w.Seed, uint64(i)+1))
		for ; event.At < w.Duration; event.At += event.gap(random) {
			steps = append(steps, Step{Event: event})
			if event.Every == 0 {
				break
			}
		}
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	for i := range steps {
		steps[i].Number = i
	}
	return steps
}

// gap is the time from one occurrence of a repeated event to the next.
func (e Event) gap(random *rand.Rand) float64 {
	if e.Random {
		return e.Every * random.ExpFloat64()
	}
	return e.Every
}

// Plan chooses the victims and newcomers of every step. It depends on nothing
// but its arguments, so machines that never talk to each other agree on it.
func (w *Workload) Plan(layout Layout) []Step {
	p := planner{w: w, layout: layout, random: rand.New(rand.NewPCG(w.Seed, 0)), busy: map[int]float64{}, gone: map[Seat]float64{}}
	p.turn = p.random.IntN(len(w.Regions))
	steps := w.Occurrences()
	for i := range steps {
		p.choose(&steps[i])
	}
	return steps
}

type planner struct {
	w      *Workload
	layout Layout
	random *rand.Rand
	busy   map[int]float64  // when each seat can next be a victim
	gone   map[Seat]float64 // when each retired seat stops using its slot
	turn   int
}

func (p *planner) choose(step *Step) {
	step.Site = Site{Region: step.Region()}
	if step.OfZone() {
		step.Site = p.someZone(step.Site)
	}
	switch {
	case step.OfClients():
	case step.Target == HotReplica:
		// Regions take turns, which gives each the longest time to recover.
		regions := p.w.RegionNames()
		p.turn = (p.turn + 1) % len(regions)
		step.HotRegions = slices.Concat(regions[p.turn:], regions[:p.turn])
	case step.Do == Add:
		for range max(step.Count, 1) {
			p.seatNewcomer(step, p.smallestSite(step.Site), 0)
		}
	default:
		p.strike(step)
	}
}

func (p *planner) strike(step *Step) {
	needed := step.At
	if step.Disk == DiskOld {
		needed -= SnapshotLead
	}
	free := slices.DeleteFunc(slices.Clone(p.layout.Seats), func(s Seat) bool {
		until, busy := p.busy[s.ID]
		return busy && until > needed && step.Count != All || !step.Site.Contains(s.Site)
	})
	p.random.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	step.Victims = free[:step.Count.Of(len(free))]
	for _, victim := range step.Victims {
		p.busy[victim.ID] = step.At + step.For + slack
		if step.Do == Replace || step.Do == Remove {
			p.gone[victim] = step.At + step.Notice + slack
		}
	}
	p.layout.Apply(*step)
	if step.Do == Replace {
		for _, victim := range step.Victims {
			p.seatNewcomer(step, victim.Site, victim.Slot)
		}
	}
}

// seatNewcomer takes a spare slot if there is one, and otherwise the least
// crowded, preferring home.
func (p *planner) seatNewcomer(step *Step, site Site, home int) {
	crowd := make([]int, p.layout.Slots)
	for _, seat := range p.layout.Seats {
		if seat.Region == site.Region {
			crowd[seat.Slot] += 2
		}
	}
	for seat, until := range p.gone {
		if seat.Region == site.Region && until > step.At {
			crowd[seat.Slot]++ // counts for less than a server that will stay
		}
	}
	seat := Seat{ID: p.layout.NextID, Site: site, Slot: home}
	if least := slices.Min(crowd); crowd[home] > least {
		seat.Slot = slices.Index(crowd, least)
	}
	p.busy[seat.ID] = step.At + step.Boot + slack
	p.layout.Apply(Step{Newcomers: []Seat{seat}})
	step.Newcomers = append(step.Newcomers, seat)
}

func (p *planner) seatsIn(site Site) []Seat {
	return slices.DeleteFunc(slices.Clone(p.layout.Seats), func(s Seat) bool { return !site.Contains(s.Site) })
}

// someZone draws one of a region's zones that has a server.
func (p *planner) someZone(region Site) Site {
	seats := p.seatsIn(region)
	if len(seats) == 0 {
		return region
	}
	return seats[p.random.IntN(len(seats))].Site
}

// smallestSite is the smallest zone of the smallest region, as far as within leaves a choice.
func (p *planner) smallestSite(within Site) Site {
	if within.Zone != "" {
		return within
	}
	bySize := func(a, b Site) int { return len(p.seatsIn(a)) - len(p.seatsIn(b)) }
	smallest := slices.MinFunc(p.w.RegionNames(), func(a, b string) int { return bySize(Site{Region: a}, Site{Region: b}) })
	return slices.MinFunc(p.w.sites(cmp.Or(within.Region, smallest)), bySize)
}
