package node

import (
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// The key of the digests (register/digest.go) is made at Init, and is part of the cluster config.
// It is told only to servers, over the links between them.
//
// The disks of a cluster from before there were keys have none. A server that
// finds itself without a key takes its own Config.Secret. The directory's gossip carries its sender's
// key, and the lowest wins. Until they agree, servers compare copies name by name.

// ensureDigestKey comes before the shards are opened, so that no copy is ever summed without a key.
func (n *Node) ensureDigestKey() {
	if n.shards.config.DigestKey == (register.DigestKey{}) {
		if plant.Bug != "a cluster from an older build has no digest key" {
			n.shards.config.DigestKey = n.secret
		}
	}
}

// saveNewDigestKey is for a start that found no key on its disk.
func (n *Node) saveNewDigestKey() {
	if n.shards.started() && n.shards.config.DigestKey == n.secret {
		n.wrote(n.host.SaveClusterConfig(n.shards.config))
	}
}

func (n *Node) adoptDigestKey(key register.DigestKey) {
	if config := &n.shards.config; key.Less(config.DigestKey) && plant.Bug != "servers keep their own digest keys" {
		config.DigestKey = key
		n.wrote(n.host.SaveClusterConfig(*config))
		for _, s := range n.shards.all {
			s.SetDigestKey(key)
		}
	}
}
