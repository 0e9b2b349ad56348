package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh"
)

func TestClientsAvoidASickServerOnlyForABetterOne(t *testing.T) {
	var well health.Sickness
	slow, cut := health.Sickness{Cause: health.SlowLink}, health.Sickness{Cause: health.NoLink, Cut: true}
	strained := health.Sickness{Strained: true}
	for _, c := range []struct {
		name    string
		a, b    []health.Sickness // the servers of two regions, numbered from 1
		avoided quorum.Set
	}{
		{"with a neighbour", []health.Sickness{slow, well}, nil, quorum.Set{1}},
		{"most of a region", []health.Sickness{slow, slow, well}, []health.Sickness{well, well}, nil},
		{"alone", []health.Sickness{slow}, []health.Sickness{well, well}, nil},
		{"alone, for long", []health.Sickness{{Cause: health.SlowCPU, Lasting: true}}, []health.Sickness{well, well}, quorum.Set{1}},
		{"alone, with a slow disk", []health.Sickness{{Cause: health.SlowDisk, Lasting: true}}, []health.Sickness{well, well}, nil},
		{"alone, and cut off", []health.Sickness{cut}, []health.Sickness{well, well}, quorum.Set{1}},
		{"strained", []health.Sickness{strained, slow, well, well}, nil, quorum.Set{1, 2}},
		{"strained, and needed", []health.Sickness{strained, slow, well}, []health.Sickness{well, well}, quorum.Set{2}},
		{"all cut off", []health.Sickness{cut}, []health.Sickness{cut, cut}, nil},
	} {
		var running []mesh.Member
		for i, s := range slices.Concat(c.a, c.b) {
			m := mesh.Member{ID: quorum.ServerID(i + 1), Region: "a", State: placement.Live, Sickness: s}
			if i >= len(c.a) {
				m.Region = "b"
			}
			running = append(running, m)
		}
		if avoided := avoidedByClients(running); !slices.Equal(avoided, c.avoided) {
			t.Errorf("%s: clients avoid %v, not %v", c.name, avoided, c.avoided)
		}
	}
}

func TestClientsLeaveASlowRegionOnlyForAWellMajority(t *testing.T) {
	// Each word is a region, and each letter a server that lags, is sick or is well.
	for cluster, want := range map[string]quorum.Set{
		"LLw www www":   {1, 2, 3},
		"LLww www www":  nil,
		"LL LL wwwww":   nil,
		"LL LL LL":      nil,
		"LL SS www":     nil,
		"LL www":        nil,
		"LLLLL ww ww":   nil,
		"LL Sww www ww": {1, 2, 3},
	} {
		var running []mesh.Member
		for region, servers := range strings.Fields(cluster) {
			for _, state := range servers {
				m := mesh.Member{ID: quorum.ServerID(len(running) + 1), Region: fmt.Sprint(region), State: placement.Live}
				m.Sickness = map[rune]health.Sickness{'L': {Lagging: true}, 'S': {Cause: health.SlowCPU}}[state]
				running = append(running, m)
			}
		}
		if avoided := avoidedByClients(running); !slices.Equal(avoided, want) {
			t.Errorf("%s: clients avoid %v, not %v", cluster, avoided, want)
		}
	}
}
