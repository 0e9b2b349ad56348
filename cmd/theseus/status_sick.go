package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/client"
)

func sickServers(servers []client.ServerStatus) (out string) {
	told := map[string]bool{}
	for _, s := range byRegion(servers) {
		if s.RegionSlow && !told[s.Region] {
			told[s.Region] = true
			out += fmt.Sprintf("Region %s is much slower than the others. Its clients are sent to those, and it keeps its shards.\n", s.Region)
		}
		if s.Sick == "" {
			continue
		}
		out += fmt.Sprintf("Server %s at %s is sick: %s. ", s.ID, s.Address, s.Sick)
		switch {
		case s.Shards == 0:
			out += "It holds no shard until it has stayed well.\n"
		case s.Evicted:
			out += "Calls go around it, and its shards move to the others of its region that have room.\n"
		default:
			out += "Calls go around it.\n"
		}
	}
	return out
}

// wayBack says how shards that have no majority can get one again.
func wayBack(servers []client.ServerStatus) (out string) {
	var ids []string
	for _, s := range byRegion(servers) {
		if s.Unreachable {
			ids = append(ids, s.ID)
		}
	}
	if len(ids) > 0 {
		out = fmt.Sprintf("Gossip lists these servers, but calls can't reach them: %s. Check that they run, and that firewalls pass TCP as well as UDP.\n", strings.Join(ids, ", "))
	}
	if len(ids) == 0 || slices.ContainsFunc(servers, stopped) {
		out += "Bring the dead servers back with their disks. If those are gone for good, see 'theseus recover'.\n"
	}
	return out
}
