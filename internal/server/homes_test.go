package server

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/mesh"
)

// Just after init, gossip may still say that founders are waiting.
func TestRegionsWhoseServersAreStartingCountForAHome(t *testing.T) {
	running := []mesh.Member{{Region: "a", State: placement.Live}, {Region: "b", State: placement.Waiting}, {Region: "c", State: placement.Leaving}}
	for home, want := range map[string]string{"a": "b", "b": "a"} {
		if far, measured, err := chooseFar(running, home, space.Region); far != want || !measured {
			t.Errorf("the far region of %s is %q: %v", home, far, err)
		}
	}
	if _, _, err := chooseFar(running, "c", space.Zone); err == nil {
		t.Error("a region that is being retired was made a home")
	}
	if _, _, err := chooseFar(running[:1], "a", space.Region); err == nil {
		t.Error("a cluster of one region would survive it")
	}
}
