package sim

import (
	"fmt"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// In one seed in keylessSeeds, every server that starts in the storm finds no digest key on its
// disk, as after an upgrade. So keys differ, and change, in the middle of pulls and indexes.
const keylessSeeds = 5

func (w *world) giveDigestKeys(cfg *node.Config) {
	cfg.Secret = register.DigestKey{quorum.Mix(w.seed<<20 + w.boots), 1}
	if w.stormy && w.seed%keylessSeeds == 3 {
		cfg.ClusterConfig.DigestKey = register.DigestKey{}
	}
}

// differentDigestKeys names two servers that have not agreed on a key.
func (w *world) differentDigestKeys() string {
	for _, m := range w.machines {
		if first := w.machines[0]; m.disk.clusterConfig.DigestKey != first.disk.clusterConfig.DigestKey {
			return fmt.Sprintf("%v and %v have different digest keys", first, m)
		}
	}
	return ""
}
