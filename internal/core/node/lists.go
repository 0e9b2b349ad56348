package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A space's list of regions is in the catalogue. The default space has no entry there, so its list is kept beside the number of copies.

// SetRegions gives a space without a home another list. It calls done once that is agreed, and the plan then moves the shards. Its errors are those of MoveSpace.
func (n *Operator) SetRegions(name string, list space.Regions, timeout time.Duration, done func(error)) (withdraw func()) {
	defer n.finishEvent()
	err := n.members.checkList(list)
	if list == "" {
		err = errors.New("no region is listed")
	}
	switch {
	case err != nil:
		done(refuseSpace(err))
		return func() {}
	case name == "":
		return n.replication.begin(Replication{Regions: list.Sorted()}, ErrSpaceUnanswered, timeout, done)
	}
	return n.moveSpace(space.Space{Name: name, Regions: list.Sorted()}, timeout, done)
}

// checkList refuses a region with no server that stays, which is most likely mistyped. Just after init, gossip may not yet say that a server is live.
func (m *membership) checkList(list space.Regions) error {
	if err := list.Check(); err != nil {
		return err
	}
	var regions []string
	for _, member := range m.running {
		if member.State != placement.Leaving && !slices.Contains(regions, member.Region) {
			regions = append(regions, member.Region)
		}
	}
	slices.Sort(regions)
	for _, name := range list.Names() {
		if !slices.Contains(regions, name) {
			return fmt.Errorf("no live server is in the region %+.80q; the regions are %s", name, strings.Join(regions, ", "))
		}
	}
	if one, other, found := region.Clash(list.Names()); found {
		return fmt.Errorf("the regions %+q and %+q differ only in case or stray characters, and are probably one", one, other)
	}
	return nil
}
