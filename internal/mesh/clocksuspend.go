package mesh

import "time"

// awaitsStep reports whether every machine may just have been suspended. The servers then resume their old time, and step
// forward once each has heard the others' wall clocks. What was dated before that would expire early. The wait ends as soon
// as any peer's wall clock bears the old time out, and otherwise after longDoubt, since a member may be down. It needs clock.mu.
func (c *clock) awaitsStep(now time.Duration) bool {
	ahead := c.at(0) + clockTolerance
	if c.wokeAt == 0 || now-c.wokeAt >= longDoubt || c.wall() < ahead {
		return false
	}
	for _, p := range c.peers {
		if p.isSet && p.wall.from < ahead { // one that isn't set gives its timer's time for its wall clock's
			return false
		}
	}
	return true
}
