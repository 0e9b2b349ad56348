package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Hold is why a silent member still has a seat, in an operator's words.
//
// Invariant: a hold lasts only while its evidence is fresh. Once a majority of the shard, a server of the silent one's
// region and a willing candidate all answer, the seat goes within timing.Unseat. The simulator checks that.
type Hold string

// The holds, in the order in which failover passes them.
const (
	HoldDarkRegion    Hold = "no server of its region answers"
	HoldHealingRegion Hold = "its region is coming back from a cut"
	HoldStarvedRegion Hold = "its region is short of CPU"
	HoldNoQuorum      Hold = "too few members answer"
	HoldHandover      Hold = "a handover is under way"
	HoldNoVerdict     Hold = "other members don't find it silent"
	HoldProposal      Hold = "the members are choosing"
	HoldNoCandidate   Hold = "no server can stand in"
	HoldInvitation    Hold = "a stand-in has been invited"
)

// SilentMember is a server that has fallen silent, and still has seats in this one's shards.
type SilentMember struct {
	ID    quorum.ServerID
	For   time.Duration
	Seats map[Hold]int
}

// InDarkRegion reports whether it is waited for with its whole region, which may last for timing.DarkRegion.
func (m SilentMember) InDarkRegion() bool { return m.Seats[HoldDarkRegion] > 0 }

// SilentMembers lists them by id. It leaves out those that have announced a restart.
func (n *Status) SilentMembers() (silent []SilentMember) {
	for _, id := range n.heartbeats.silent {
		m := SilentMember{ID: id, For: n.heartbeats.Silence(id, n.Now()), Seats: map[Hold]int{}}
		for _, s := range n.shards.held() {
			if s.Serves() && s.View().Has(id) {
				m.Seats[n.failover.holdOn(s, id)]++
			}
		}
		if len(m.Seats) > 0 {
			silent = append(silent, m)
		}
	}
	return silent
}

// holdOn is the first hold that the latest review met.
func (f *failover) holdOn(s *shard, out quorum.ServerID) Hold {
	if hold := f.members.server(out).regionHold; hold != "" {
		return hold
	}
	if hold := f.shardHold(s, out); hold != "" {
		return hold
	}
	if s.invitation.noCandidate {
		return HoldNoCandidate
	}
	return HoldInvitation
}

// regionHold is empty if an overdue server's region may be taken to be up, so that the server itself is at fault.
func (f *failover) regionHold(id quorum.ServerID) Hold {
	h, now, region := f.heartbeats, f.Now(), f.members.Region(id)
	if now >= f.members.graceUntil && plant.Bug != "a member that was never met is in a dark region" { // until then, a server that this one hasn't met may be starting too
		region = f.members.LastRegion(id)
	}
	responsive := h.probeRegion(region, id)
	if left := h.Timeout() - h.Silence(id, now); left > 0 {
		f.reviewIn(left)
		return "" // only probes follow, since the server can't be convicted yet
	}
	// Over slow links the probes' answers may still be on their way.
	if !responsive && h.Silence(id, now) >= h.Timeout()/2+3*f.members.peer(id).Timeout {
		h.NoteDark(region, now)
	}
	switch {
	case !responsive:
		return HoldDarkRegion
	case h.behindCut(id) && plant.Bug != "the ragged end of a cut is taken for deaths":
		return HoldHealingRegion
	case h.starved(region, id) && plant.Bug != "a starved region is voted out one by one":
		return HoldStarvedRegion
	}
	return ""
}

// shardHold is empty if the shard is ready to give out's seat to a stand-in.
func (f *failover) shardHold(s *shard, out quorum.ServerID) Hold {
	switch {
	case !f.canChoose(s) && plant.Bug != "a shard without a quorum invites stand-ins":
		return HoldNoQuorum
	case s.View().Joint():
		return HoldHandover
	case !f.convicted(s, out) && !f.far.convicts(s, out):
		return HoldNoVerdict
	case !s.Inviter.CanInvite():
		return HoldProposal
	}
	return ""
}
