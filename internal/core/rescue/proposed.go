package rescue

import (
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// A transaction is acknowledged once its proposal is chosen, so a copy may have it nowhere else.
// Whatever saves a copy's values under other names saves those in its places' proposals too.

// hasCommits reports whether this is a place's proposal with commits in it.
func hasCommits(name string, tag register.Tag) bool {
	return strings.HasPrefix(name, update.PlaceProposals) && !update.HasNoCommits(tag)
}

// proposedIn is the last version of each name in o, if that is a place's proposal.
func proposedIn(o reconfig.Object) (proposed []reconfig.Object) {
	if !hasCommits(o.Name, o.Version.Tag) || o.Version.Value.Damaged {
		return nil
	}
	_, commits := update.ProposedCommits(o.Version)
	seen := map[string]bool{}
	for _, p := range slices.Backward(slices.Concat(commits...)) {
		if !seen[p.Name] {
			proposed, seen[p.Name] = append(proposed, reconfig.Object{Name: p.Name, Version: p.Version}), true
		}
	}
	return proposed
}

// withProposed adds the proposed versions that are later than those stored.
func withProposed(stored []reconfig.Object) []reconfig.Object {
	all, tags := slices.Clip(stored), tagsIn(&reconfig.Page{Objects: stored})
	for _, record := range stored {
		for _, o := range proposedIn(record) {
			if tags[o.Name].Less(o.Version.Tag) {
				all = append(all, o)
			}
		}
	}
	return all
}
