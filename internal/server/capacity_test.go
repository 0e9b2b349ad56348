package server

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/store"
)

func TestAServerFillsAndEmptiesInSteps(t *testing.T) {
	const total, reserve, namesLimit = 9600 << 20, 400 << 20, 100 << 20 // growth is refused at 8,000 MB
	var f node.Fullness
	for _, step := range []struct {
		usedMB, namesMB int64
		want            api.Refusing
	}{
		{0, 0, ""}, {7100, 89, ""}, {7200, 0, api.RefusingShards}, {7999, 0, api.RefusingShards}, {8000, 0, api.RefusingGrowth},
		{8800, 0, api.RefusingPuts}, {8700, 0, api.RefusingPuts}, {8600, 0, api.RefusingGrowth}, {7900, 0, api.RefusingGrowth},
		{7800, 0, api.RefusingShards}, {6500, 0, api.RefusingShards}, {6400, 0, ""},
		{0, 90, api.RefusingShards}, {0, 100, api.RefusingNames}, {0, 99, api.RefusingNames}, {0, 98, api.RefusingShards}, {0, 80, ""},
	} {
		used := step.usedMB << 20
		c := assess(store.Space{Free: total - used, Used: used, Total: total, Reserve: reserve, NameBytes: step.namesMB << 20}, namesLimit, f)
		if f = node.Fullness(c.Fullness); refusing(f) != step.want {
			t.Errorf("%+v: got %q, from %+v", step, refusing(f), c)
		}
	}
}

func TestAServerTakesNoShardBackThatFilledIt(t *testing.T) {
	fillAndDrop(t, 100, api.RefusingNames, func(*Server) {})
}

func TestAServerBeginsNoShardAgainThatNearlyFilledIt(t *testing.T) {
	fillAndDrop(t, 95, api.RefusingShards, func(s *Server) { s.noteOrphaned(0) })
}

// fillAndDrop has one shard take so many percent of the memory for names.
func fillAndDrop(t *testing.T, percent int64, refuses api.Refusing, beforeDrop func(*Server)) {
	synced := make(chan uint64, 1)
	disk, err := store.Open(store.Options{Dir: "/data", FS: vfs.NewMem(), Synced: func(seq uint64) { synced <- seq }})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	s := &Server{store: disk}
	require := func(when string, want api.Refusing) {
		if s.capacity = s.assessSelf(); refusing(node.Fullness(s.capacity.Fullness)) != want {
			t.Errorf("%s it has %+v, and should refuse %q", when, s.capacity, want)
		}
	}
	for i := range 4000 {
		disk.Put(0, fmt.Sprint(i), register.Version{Tag: register.Tag{Time: 1}})
	}
	disk.Flush()
	<-synced
	s.cfg.NamesBytes = disk.Space().NameBytes * 100 / percent
	require("with the shard", refuses)
	beforeDrop(s)
	host{s}.DropObjects(0)
	disk.Flush()
	<-synced
	require("without it", api.RefusingShards)
	s.now += shedFor
	require("much later", "")
}

func TestAServerAsksToBeRelievedBeforeItIsFull(t *testing.T) {
	var f node.Fullness
	for _, step := range []struct {
		percent int64
		cramped bool
	}{{95, false}, {96, true}, {93, true}, {92, false}, {95, false}} {
		f = node.Fullness(assess(store.Space{Free: 1 << 40, Total: 1 << 40, NameBytes: step.percent}, 100, f).Fullness)
		if f.Has(node.Cramped) != step.cramped || refusing(f) != api.RefusingShards {
			t.Errorf("at %d%% its fullness is %08b", step.percent, f)
		}
	}
}
