package node

import (
	"maps"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/plant"
)

// An operator ends a rivalry (rivals.go) by starting one side's servers with a word to give way. In the spaces of the recoveries
// that only this side follows, each then forgets every recovery, and the record of every recovered shard. That is amnesia, as after
// damage (reconfig/amnesia.go): it takes the other side's views, and its copies are overruled. Its other spaces are untouched.
//
// If each side has made a space, the two have one number, and no disk can serve both. This side's catalogue
// loses, and its servers set their disks aside when they hear the other.

// giveWay changes what a start has found on the disk, and returns the shards whose records it has dropped.
// It reports false if the word is not for this disk, or has been obeyed already.
func (cfg *Config) giveWay() (forgotten []quorum.Shard, obeyed bool) {
	config, word := &cfg.ClusterConfig, cfg.GiveWay
	if !config.Recoveries.Heed(word) {
		return nil, false
	}
	config.Recoveries, cfg.Records = config.Recoveries.Without(word.Spaces), maps.Clone(cfg.Records)
	spaces := cfg.Catalogue.Table(len(config.Layout))
	for id := range quorum.Shard(spaces.Shards()) {
		contested := word.Spaces&rollback.SpaceBit(spaces.OfShard(int(id)).Number) != 0
		if contested && cfg.Records[id].View.Newest().Number >= quorum.RecoveryLeap && plant.Bug != "a side that gives way keeps its views" {
			cfg.Records[id] = reconfig.Record{GaveWay: true} // with no view, which openShards takes for amnesia
			forgotten = append(forgotten, id)
		}
	}
	if word.Spaces&rollback.SpaceBit(0) != 0 && plant.Bug != "a side that gives way keeps the eras of its spaces" {
		cfg.Catalogue.Catalogue = cfg.Catalogue.GivingWay()
	}
	if own := cfg.Ledger[cfg.ID]; own.Progress != 0 && word.Spaces&rollback.SpaceBit(0) != 0 {
		own.Progress, cfg.Ledger = 0, maps.Clone(cfg.Ledger) // its HeirOf
		cfg.Ledger[cfg.ID] = own
	}
	return forgotten, true
}

// saveGivingWay writes the cluster config last, so that after a crash the word is obeyed again.
func (n *Node) saveGivingWay(forgotten []quorum.Shard) {
	for _, id := range forgotten {
		n.wrote(n.host.SaveRecord(id, n.shards.all[id].Record()))
	}
	if len(n.cataloguer.known.Entries) > 0 {
		n.cataloguer.save()
	}
	n.diskCheck.saveLedgerNow()
	n.wrote(n.host.SaveClusterConfig(n.shards.config))
}

// WayOut is the word with which this server would give way to the rival that it last met.
func (n *Status) WayOut() rollback.Word { return n.rivals.wayOut }

// SpacesClash reports whether that rival has another space under one of this server's numbers.
func (n *Status) SpacesClash() bool { return n.rivals.clash }
