package rescue

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// An earlier release's recovery leaves no Horizon.Bumped, and its puts since then have no register.LeastBump. So such a put, in
// a copy of unknown age, may be from either side of the recovery. Only the version that it would displace can show which.
//
// Invariant: it displaces no version that was made with the bump. Any other that may be from since the recovery is saved.

// showsEra reports whether a tag was made since the recovery that began the view's era.
func (s *Shard) showsEra(name string, tag register.Tag) bool {
	config := s.shard.View().Newest().Number
	return tag.Bump >= register.LeastBump(config) || !register.Internal(name) && tag.RMW>>32 >= config/quorum.RecoveryLeap
}

// outranksUnduly reports whether a version in a copy of the given age has the higher tag, though it can't have followed the other.
// Whatever follows a version that was made with the bump has the bump too. An update keeps its base's, so its proposal must show that.
// The horizon is that of the other's copy.
func (s *Shard) outranksUnduly(name string, tag register.Tag, asOf uint64, other held, h register.Horizon) bool {
	view := s.shard.View()
	if _, isPromise, isProposal := update.BallotRecord(name); register.Internal(name) && !isPromise && !isProposal {
		return false
	}
	bumped := s.showsEra(name, other.Tag) && max(other.Bump, other.proposalsBump) >= register.LeastBump(view.Newest().Number)
	return unbumped(h) && bumped && other.Less(tag) && !s.showsEra(name, tag) && reconfig.Overrules(view, asOf)
}

// saveIfUndone is told of a version that the gate has ruled on by its tag. It saves the lower of that and this copy's, if need be.
func (s *Shard) saveIfUndone(j *merge, page *reconfig.Page, o reconfig.Object) {
	switch own, h := s.shard.Copy().Entry(o.Name), s.shard.Record().Horizon; {
	case register.Reserved(o.Name) || j.keepsPromises():
	case unrecorded(page.AsOf, page.Horizon) && !page.Votes && !own.Deleted && !own.Damaged && s.mayUndo(o.Name, o.Version.Tag, own.Tag, h):
		s.shard.Saved.KeepUnread(o.Name)
	case unrecorded(s.shard.AsOf(), h) && !s.hasSeatOrConsent() && s.mayUndo(o.Name, own.Tag, o.Version.Tag, page.Horizon):
		s.shard.Saved.KeepAside(o.Name, o.Version)
	}
}

// mayUndo reports whether a version in a copy of unknown age would displace one that may be later. The horizon is that of the other's copy.
func (s *Shard) mayUndo(name string, tag, other register.Tag, h register.Horizon) bool {
	mayBeSince := other.Time > h.RecoveredAt || s.showsEra(name, other)
	base := tag
	base.RMW = 0
	return unbumped(h) && mayBeSince && other.Less(base) && !s.showsEra(name, tag)
}

// unbumped reports whether an earlier release made a copy's last recovery, if it has had any.
func unbumped(h register.Horizon) bool { return h.Bumped == 0 || h.Bumped != h.Recovered }

// unrecorded reports whether nothing but its tags can show which recoveries a copy has been through.
func unrecorded(asOf uint64, h register.Horizon) bool {
	return asOf == reconfig.Oldest && h.Recovered == 0
}
