package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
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

func idleRegions(s client.Status) string {
	if len(s.IdleRegions) == 0 {
		return ""
	}
	return fmt.Sprintf("No data is in %s, whose servers only relay calls. To put some there, give a space --regions or --home.\n", strings.Join(s.IdleRegions, ", "))
}

func suspendedLists(s client.Status) string {
	if !s.ListsSuspended {
		return ""
	}
	return "Some server's release knows of no lists of regions. They are kept, and copies follow them once it has been upgraded.\n"
}

// listsByDarkRegion names the spaces that list each region without a running server.
func listsByDarkRegion(s client.Status) map[string][]string {
	dark := map[string][]string{}
	for _, sp := range append([]api.SpaceStatus{{Space: space.Space{Regions: s.Regions}}}, s.Spaces...) {
		for _, name := range sp.Regions.Names() {
			if !slices.ContainsFunc(s.Servers, func(row client.ServerStatus) bool { return row.Region == name && !stopped(row) }) {
				dark[name] = append(dark[name], sp.Space.String())
			}
		}
	}
	return dark
}

func darkListedRegions(s client.Status) (out string) {
	dark := listsByDarkRegion(s)
	for _, name := range slices.Sorted(maps.Keys(dark)) {
		out += fmt.Sprintf("Region %s has no running server, and is listed by these spaces: %s.\n", name, strings.Join(dark[name], ", "))
	}
	if out != "" {
		out += "Their copies go to other regions until it has. If it is gone for good, choose its successor with 'theseus space move --regions'.\n"
	}
	return out
}

func darkListedWait(s client.Status) string {
	if len(listsByDarkRegion(s)) == 0 {
		return ""
	}
	return ", or " + seconds(timing.Partition.Seconds()) + " if it is listed and another region can take its place"
}
