package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// crowdedZones says which shards depend on one zone.
func crowdedZones(s client.Status) string {
	if len(s.ZoneExposed) == 0 {
		return ""
	}
	out := fmt.Sprintf("Would not survive the loss of a zone: %s.\n", shardList(s.ZoneExposed))
	if s.Moving == 0 {
		out += "No server of another zone can take those copies. Add servers in more zones, or check each server's --zone.\n"
	}
	return out
}

func crowdedMachines(s client.Status) string {
	if len(s.MachineExposed) == 0 {
		return ""
	}
	out := fmt.Sprintf("Would not survive the loss of a machine that runs several servers: %s.\n", shardList(s.MachineExposed))
	if s.Moving == 0 {
		out += "No server on another machine can take those copies. Run that region's servers on more machines.\n"
	}
	return out
}

// troubledSpaces names each dark home with its spaces, and each space that is not where it should be.
func troubledSpaces(s client.Status) (out string) {
	stopped, warn := map[string][]string{}, false
	for _, sp := range s.Spaces {
		home := sp.StoppedHome()
		if warn = warn || home != ""; home != "" && sp.HomeDark {
			stopped[home] = append(stopped[home], sp.Name)
		} else {
			out += spaceTrouble(sp, s.Replicas)
		}
	}
	for _, home := range slices.Sorted(maps.Keys(stopped)) {
		out += fmt.Sprintf("Region %s is dark, and is the home of these spaces, which are unavailable from here: %s.\n", home, strings.Join(stopped[home], ", "))
	}
	if warn {
		out += "A home that is only cut off is still serving its own region. Don't recover its shards unless its servers have stopped for good.\n"
	}
	return out
}

func spaceTrouble(s api.SpaceStatus, replicas int) (out string) {
	if s.Lost > 0 {
		out = fmt.Sprintf("Space %s has no majority in %d of its %s.\n", s.Name, s.Lost, count(s.Shards, "shard"))
	}
	if s.Away > 0 && s.Moving > 0 {
		out += fmt.Sprintf("Space %s is moving to its home %s: calls are local there in %d of its %s.\n", s.Name, s.Home, s.Shards-s.Away-s.Lost, count(s.Shards, "shard"))
	} else if s.Away > 0 {
		out += fmt.Sprintf("Space %s has no majority at home in %d of its %s, so those calls cross regions. Keep at least %d servers up in %s.\n",
			s.Name, s.Away, count(s.Shards, "shard"), replicas/2+2, s.Home)
	}
	if s.NoFarCopy > 0 {
		out += fmt.Sprintf("Space %s has no complete copy outside %s in %d of its %s.", s.Name, s.Home, s.NoFarCopy, count(s.Shards, "shard"))
		if s.Survive == space.Region {
			out += " Its writes need a server in another region."
		}
		out += "\n"
	}
	return out
}
