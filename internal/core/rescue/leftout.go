package rescue

import (
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// An overruled copy can't be gone through (overruled.go) if its shard has lost its majority again. It may be merged meanwhile, as the
// source or as the target. The other copy then lacks a name because it never had it, and its updates were made without that value.
//
// Invariant: a merge saves each value of an overruled copy that it drops or passes over, unless a later write replaces it.
//
// The gate sees to that if the copies differ in Horizon.Recovered. They don't if both are overruled, or if a release up to a7246072 made the recovery.

// saveLeftOut is told of a version in the source's page that this copy doesn't take.
func (s *Shard) saveLeftOut(page *reconfig.Page, o reconfig.Object) {
	if reconfig.Overrules(s.shard.View(), page.AsOf) && !replaces(s.shard.Copy().Entry(o.Name).Tag, o.Version.Tag) {
		s.shard.Saved.KeepAside(o.Name, o.Version)
	}
}

// saveOwnLeftOut is called before a version of this copy's gives way to the tag next, which is zero for a drop.
func (s *Shard) saveOwnLeftOut(own register.Entry, next register.Tag) {
	if s.shard.Orphaned() && reconfig.Overrules(s.shard.View(), s.shard.AsOf()) && !own.Tag.IsZero() && !own.Deleted && !own.Damaged && !replaces(next, own.Tag) {
		s.shard.Saved.KeepUnread(own.Name)
	}
}
