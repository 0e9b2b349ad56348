package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A space that is given neither a home nor a list gets a list from the distances between the regions. That is chosen
// once, when it is made, and is then agreed like any other. So every server plans from the same facts, and a slow spell moves no data.

// ChosenRegions is how many: the fewest of which any one can be lost. With five copies, more would only lengthen the way to a majority.
const ChosenRegions = 3

// Distances has the quickest round trip that a server of one region has measured to another.
type Distances map[[2]string]time.Duration

// Note keeps a trip if it is the quickest so far, in either direction.
func (d Distances) Note(from, to string, trip time.Duration) {
	if known, ok := d.between(from, to); trip > 0 && (!ok || trip < known) {
		d[[2]string{min(from, to), max(from, to)}] = trip
	}
}

func (d Distances) between(x, y string) (trip time.Duration, known bool) {
	trip, known = d[[2]string{min(x, y), max(x, y)}]
	return trip, known || x == y
}

// Cover reports whether every trip between these regions is known.
func (d Distances) Cover(regions []string) bool {
	return !slices.ContainsFunc(regions, func(from string) bool { return d.missing(from, regions) > 0 })
}

func (d Distances) missing(from string, regions []string) (n int) {
	for _, to := range regions {
		_, known := d.between(from, to)
		n += bit(!known)
	}
	return n
}

// Choose lists the regions that make the mean call quickest, if each region has calls in proportion to its servers.
// It lists none if that would gain little over spreading the copies through all, which uses every disk.
//
// A listed region holds a third of the space or so. So one is passed over if it has too few servers for its quota, or under half as many as the third largest.
func (d Distances) Choose(servers map[string]int, replicas int) space.Regions {
	regions := slices.Sorted(maps.Keys(servers))
	for !d.Cover(regions) { // some are cut off
		furthest := slices.MaxFunc(regions, func(x, y string) int { return d.missing(x, regions) - d.missing(y, regions) })
		regions = slices.DeleteFunc(regions, func(name string) bool { return name == furthest })
	}
	if len(regions) <= ChosenRegions {
		return ""
	}
	sizes := slices.Sorted(maps.Values(servers))
	least := max((replicas+ChosenRegions-1)/ChosenRegions, (sizes[len(sizes)-ChosenRegions]+1)/2)
	var best []string
	var quickest, sum, triples time.Duration
	for i, x := range regions {
		for j, y := range regions[:i] {
			for _, z := range regions[:j] {
				triple := []string{x, y, z}
				mean := d.meanCall(triple, regions, servers)
				sum, triples = sum+mean, triples+1
				if min(servers[x], servers[y], servers[z]) >= least && (best == nil || mean < quickest) {
					best, quickest = triple, mean
				}
			}
		}
	}
	if spread := sum / triples; spread-quickest < max(spread/10, timing.Slack) {
		return ""
	}
	return space.RegionsOf(best...)
}

// meanCall is a relay's trip to the nearest of the holders, and that one's to the next.
func (d Distances) meanCall(holders, regions []string, servers map[string]int) time.Duration {
	nearest := func(from, but string) (to string, trip time.Duration) {
		for _, holder := range holders {
			if t, _ := d.between(from, holder); holder != but && (to == "" || t < trip) {
				to, trip = holder, t
			}
		}
		return to, trip
	}
	var sum, calls time.Duration
	for _, from := range regions {
		coordinator, relayed := nearest(from, "")
		_, toQuorum := nearest(coordinator, coordinator)
		sum, calls = sum+(relayed+toQuorum)*time.Duration(servers[from]), calls+time.Duration(servers[from])
	}
	return sum / calls
}
