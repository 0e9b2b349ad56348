package mesh

import (
	"maps"
	"slices"
	"time"
)

// Regions are equally near if their round trips differ by less than a tenth, plus this.
const asNear = 2 * time.Millisecond

// Distances has the quickest round trip from here to each of these regions that has been measured.
func (m *Mesh) Distances(regions []string) map[string]time.Duration {
	trips := map[string]time.Duration{}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range regions {
		if r := m.regions[name]; r != nil && r.least.Load() > 0 {
			trips[name] = time.Duration(r.least.Load())
		}
	}
	return trips
}

// Nearest returns the one of these regions with the shortest round trip from here, or "" if none has been
// measured. Of those that are equally near it takes the first by name, so that noise doesn't change the answer.
func (m *Mesh) Nearest(regions []string) string {
	trips := m.Distances(regions)
	if len(trips) == 0 {
		return ""
	}
	least := slices.Min(slices.Collect(maps.Values(trips)))
	maps.DeleteFunc(trips, func(_ string, trip time.Duration) bool { return trip > least+least/10+asNear })
	return slices.Min(slices.Collect(maps.Keys(trips)))
}
