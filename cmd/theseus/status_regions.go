package main

import (
	"fmt"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/region"
)

func mistypedRegions(servers []client.ServerStatus) string {
	var names []string
	for _, s := range byRegion(servers) {
		names = append(names, s.Region)
	}
	one, other, found := region.Clash(names)
	if !found {
		return ""
	}
	return fmt.Sprintf("The regions %+q and %+q are probably one, mistyped. They count as two, so a shard may have its majority there.\n"+
		"Correct --region where it is wrong, and restart those servers one at a time. They keep their data.\n", one, other)
}
