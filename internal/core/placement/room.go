package placement

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Room is whether a server has space for more shards. The plan balances counts of
// shards, so this is all that it knows of disks and memory.
type Room uint8

const (
	Roomy      Room = iota
	NearlyFull      // takes a shard only if a copy is needed, and no other server of its region can
	Full            // takes none, and its shards refuse to grow
)

// takes reports whether the server may be the destination of a move.
func (s Server) takes(why Reason) bool {
	if why == Balance {
		return s.Room == Roomy && !s.Stranded && !s.Sickness.Sick()
	}
	return s.Room != Full
}

// shed moves one bundle off each full server of r that isn't already losing one, whatever
// that does to the balance. Such a server stops when it is only nearly full, and in that
// state is given nothing back.
func (p *planner) shed(r *region) {
	for _, out := range r.live {
		if out.Room != Full || slices.ContainsFunc(p.moves, func(m Move) bool { return m.Out == out.ID }) {
			continue
		}
		for _, b := range out.bundles {
			move := Move{Reason: Balance}
			if slices.ContainsFunc(b.standIns, func(mark quorum.StandIn) bool { return mark.ID == out.ID }) {
				move = Move{Reason: Rereplicate, Relief: true} // it has no room to complete its copy
			} else if len(b.standIns) > 0 {
				continue // a move for balance would wait for them
			}
			if in := p.roomFor(b, out); in != nil && b.accepts(in, out) && b.idle() {
				p.move(b, out, in, move)
				break
			}
		}
	}
}

// roomFor picks a successor for a full server, in its region. A far copy may go to any other but the home.
func (p *planner) roomFor(b *bundle, out *holder) *holder {
	in := p.pick(out.region, b, out, Balance)
	if in != nil || !p.homed() || out.Region == p.space.Home {
		return in
	}
	if in, cost := p.destination(b, out, Balance); cost <= fartherCopy {
		return in
	}
	return nil
}
