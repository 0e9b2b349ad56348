package rescue

import (
	"fmt"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/plant"
)

// Any surviving member may be alone in having a write, and a majority of the heirs may leave it out. So a recovery
// merges every copy into the first heir, and passes that one's on to the others, before it forces a view.
//
// Invariant: a forced view names no lost server, and each of its members has all that the recovery has merged.

// level passes the first heir's copy down the line. The id stands for all that has gone into that copy.
func (r *Recovery) level(s *Shard, heirs []quorum.ServerID, id uint64) (done bool, err error) {
	for i := 1; i < len(heirs); i++ {
		id = idAfter(id, uint64(heirs[i-1]))
		s.salvageWithID(reconfig.ForLevelling, reconfig.Source{Server: heirs[i-1]}, heirs[i], id)
		switch state := s.salvage(reconfig.ForLevelling, reconfig.Source{Server: heirs[i-1]}, heirs[i], id); {
		case state == unanswered && r.fleet.Full(heirs[i]):
			if s.cancelSalvage(reconfig.ForLevelling); !s.era().cramped.Add(heirs[i]) {
				return false, fmt.Errorf("server %v has no room for shard %d: enlarge its disk, and try again", heirs[i], s.id)
			}
			return false, nil
		case state != salvaged:
			return false, nil
		}
	}
	return true, nil
}

// levelHeirs is heirs, for a shard on which a view is about to be forced.
func (r *Recovery) levelHeirs(s *Shard, lost quorum.Set) []quorum.ServerID {
	heirs, isLost := r.heirs(s, lost), r.lostTo(s, lost)
	for i, id := range heirs {
		invariant.Check(!isLost(id), "a forced view names no lost server")
		if i > 0 {
			target, state := s.salvageOf(reconfig.ForLevelling, reconfig.Source{Server: heirs[i-1]})
			invariant.Check(target == id && state == salvaged, "each heir has taken in the copy of the one before it")
		}
	}
	if plant.Bug == "lost servers keep their seats" {
		return append(heirs, lost...)
	}
	return heirs
}
