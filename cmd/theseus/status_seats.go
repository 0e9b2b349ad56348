package main

import (
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/client"
)

// passedOverServers names the servers that are given no shards, and says why.
func passedOverServers(servers []client.ServerStatus) (out string) {
	for _, s := range byRegion(servers) {
		if s.Undialable {
			out += fmt.Sprintf("Other servers can't dial server %s at %s. It is given no shard, unless its whole region is closed to them.\n"+
				"Check its --advertise, what that name resolves to on its machine, and its firewall.\n", s.ID, s.Address)
		}
		if len(s.RefusedShards) > 0 {
			out += fmt.Sprintf("Server %s keeps refusing %s, as it has an earlier copy to keep, or a disk to check. Other servers take them; if none can, add one to region %s.\n",
				s.ID, shardList(s.RefusedShards), s.Region)
		}
	}
	return out
}

// undialableMembers warns of those that had their seats already.
func undialableMembers(servers []client.ServerStatus) string {
	if !slices.ContainsFunc(servers, func(s client.ServerStatus) bool { return s.Undialable && s.Shards > 0 }) {
		return ""
	}
	return "A server that can't be dialled has shards. Two such servers can't reach each other, so stop no other until that is mended.\n"
}
