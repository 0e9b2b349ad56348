package native

import (
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func TestADeltaHasOnlyNewHoldersAndWithdrawsNone(t *testing.T) {
	a, b := []*api.Member{{ID: "a"}}, []*api.Member{{ID: "b"}}
	spaces := space.NewTable(api.Space{Shards: 4})
	old := &api.ShardMap{Spaces: spaces, Holders: [][]*api.Member{a, a, a, nil}}
	now := &api.ShardMap{Spaces: spaces, Holders: [][]*api.Member{{{ID: "a"}}, b, nil, b}}
	if first := new(mapDeltas).between(nil, old, nil); first.Shards != 4 || len(first.Routes) != 1 || !slices.Equal(first.Routes[0].Shards, []uint32{0, 1, 2}) {
		t.Errorf("the first map is %v", first)
	}
	if delta := new(mapDeltas).between(old, now, nil); len(delta.Routes) != 1 || delta.Routes[0].Server.Id != "b" || !slices.Equal(delta.Routes[0].Shards, []uint32{1, 3}) {
		t.Errorf("the delta is %v", delta)
	}
}

// Clients hash the default space's names by ShardMap.shards, so a new space must not change that.
func TestAMapGrowsByASpace(t *testing.T) {
	a, first := []*api.Member{{ID: "a"}}, api.Space{Shards: 2}
	old := &api.ShardMap{Spaces: space.NewTable(first), Holders: [][]*api.Member{a, a}}
	now := &api.ShardMap{Spaces: space.NewTable(first, api.Space{Name: "paris", Shards: 1}), Holders: [][]*api.Member{a, a, a}}
	delta := new(mapDeltas).between(old, now, nil)
	if delta.Shards != 2 || len(delta.Spaces) != 1 || delta.Spaces[0].First != 2 || !slices.Equal(delta.Routes[0].Shards, []uint32{2}) {
		t.Errorf("the delta is %v", delta)
	}
	if again := new(mapDeltas).between(now, now, nil); len(again.Spaces) > 0 {
		t.Errorf("the space is sent again: %v", again)
	}
}
