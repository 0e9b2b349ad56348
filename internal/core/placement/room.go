package placement

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Room is whether a server has space for more shards. The plan balances counts of shards among those that have.
// It is told no sizes, which no two servers would know alike. Each server judges itself, and says when to pass it over or relieve it.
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

// short reports whether the server must give shards up for lack of room.
func (s *Server) short() bool { return s.Room == Full || s.Cramped }

// roomy lists the calm servers of r without those that lack room for their share, and what each of the rest should then hold.
func (f *fleet) roomy(r *region) (servers []*holder, mean float64) {
	load, live, usual := r.load, len(r.live), r.mean()
	spared := func(h *holder) bool { return h.Room != Roomy && float64(h.load) < usual }
	if servers = r.calm(); f.older || !slices.ContainsFunc(servers, spared) {
		return servers, usual
	}
	for _, h := range servers {
		if spared(h) {
			load, live = load-h.load, live-1
		}
	}
	return slices.DeleteFunc(slices.Clone(servers), spared), float64(load) / float64(max(live, 1))
}

// shed moves one bundle off each server of r that is short of room, and isn't already losing one, whatever
// that does to the balance. Such a server stops when it is only nearly full, and in that state is given nothing back.
func (p *planner) shed(r *region) {
	for _, out := range r.live {
		if !out.short() || slices.ContainsFunc(p.moves, func(m Move) bool { return m.Out == out.ID }) {
			continue
		}
		for _, b := range out.bundles {
			move := Move{Reason: Balance}
			if out.Room == Full && slices.ContainsFunc(b.standIns, func(mark quorum.StandIn) bool { return mark.ID == out.ID }) {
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
