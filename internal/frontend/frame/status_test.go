package frame

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
)

func TestTheStatusOfTheLargestClusterFitsInAFrame(t *testing.T) {
	for shards, fitsAsJSON := range map[int]bool{64: true, 1 << 16: false} {
		var all []int
		recovered := map[int]uint64{}
		for i := range shards {
			all, recovered[i] = append(all, i), uint64(1+i*i%97)*0x9e3779b97f4a7
		}
		want := api.Status{Degraded: all, Exposed: all, RegionExposed: all, Recovered: recovered, Waits: []api.Wait{{Shards: all}, {Shards: all}, {Shards: all}}}
		b, err := EncodeStatus(want)
		if err != nil || len(b) > api.MaxValue || json.Valid(b) != fitsAsJSON {
			t.Fatalf("%d shards take %d bytes: %v", shards, len(b), err)
		}
		var got api.Status
		if err := DecodeStatus(b, &got); err != nil || !reflect.DeepEqual(got, want) || all[shards-1] != shards-1 {
			t.Errorf("the status of %d shards has changed: %v", shards, err)
		}
	}
}
