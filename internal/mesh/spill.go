package mesh

import "time"

// Unless a machine is tuned, TCP keeps at most 4 MB in flight, which is 30 MB/s
// between distant regions. So a lane that backs up spills into spare connections,
// which close again once they are idle (journal/spare-connections.md).
const (
	valueSpares = 3
	bulkSpares  = 7

	spillAfter      = 512 << 10
	maxSpareBacklog = 4 << 20
)

// spill picks, of a lane and its spares, the first that is keeping up, or else
// the least behind. No frame waits for a spare to be dialled. It needs p.mu.
func (p *peer) spill(lane Lane, now time.Duration) Lane {
	own := p.lanes[lane].link
	if own == nil {
		return lane
	}
	// A new connection starts slowly, so a client's value is better off waiting out a burst.
	first, count, timeout := firstSpare, Lane(valueSpares), p.info().RTT
	if lane == LaneBulk {
		first, count, timeout = firstSpare+valueSpares, bulkSpares, 0
	}
	keepingUp := func(backlog int, age time.Duration) bool { return backlog <= spillAfter || age < timeout }
	least, age := own.conn.Backlog()
	if keepingUp(least, age) {
		return lane
	}
	best := lane
	for spare := first; spare < first+count; spare++ {
		l := p.lanes[spare].link
		if l == nil {
			if !p.down && !p.suspect.Load() {
				p.dial(spare, now)
			}
			continue
		}
		switch backlog, age := l.conn.Backlog(); {
		case backlog >= maxSpareBacklog:
		case keepingUp(backlog, age):
			return spare
		case backlog < least:
			best, least = spare, backlog
		}
	}
	return best
}
