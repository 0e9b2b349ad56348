package store

import "github.com/theseus-mem/theseus/internal/bufpool"

// scrubber reads every value in turn, so that damage is found while the other copies are
// still good. A pass begins with the values that are lost, and then takes one segment after another.
type scrubber struct {
	next, last uint32   // the segments that this pass has yet to begin; zero stands for lost values
	left       []change // of the segment that it has begun
	rest       int      // ticks until the next pass
}

func (c *scrubber) step(s *Store) error {
	if c.rest == 0 {
		s.opts.Pace(scrubBytesPerTick)
	}
	for budget := scrubBytesPerTick; budget > 0; {
		if len(c.left) > 0 {
			h, data, err := s.readInBackground(c.left[0].object)
			if err != nil && !isUnreadable(err) {
				return err
			}
			bufpool.Put(data)
			c.left, budget = c.left[1:], budget-max(int(h.size), pageSize)
		} else if c.rest > 0 {
			c.rest--
			return nil
		} else if c.begin(s.index); len(c.left) == 0 {
			budget -= scrubBytesPerTick / 2 // for the scan
		}
	}
	return nil
}

// begin lists the next segment's values, or ends the pass.
func (c *scrubber) begin(x *index) {
	number := c.next
	x.RLock()
	if number == 0 {
		c.last = x.end.segment
	}
	c.next = c.last + 1
	for n := range x.live {
		if n > number {
			c.next = min(c.next, n)
		}
	}
	x.RUnlock()
	c.left = x.find(func(h head) bool { return h.at.segment == number && (number != 0 || h.lost) })
	if c.next > c.last {
		c.next, c.rest = 0, scrubRestTicks
	}
}
