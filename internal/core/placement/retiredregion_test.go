package placement

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// refillsRegionC drains region d, if there is one. Then c's only server dies, and the plan is made by a replacement that never saw it.
func refillsRegionC(t *testing.T, servers, list string) bool {
	m := zonedModel(t, servers, 3, 4)
	if list != "" {
		m.Spaces = []space.Space{{Shards: len(m.Views), Regions: letters(list)}}
	}
	m.pass(time.Hour)
	m.change(Leaving, at("d"))
	m.pass(time.Hour)
	m.change(Absent, at("d"))
	m.pass(time.Hour)
	m.requireAllLive()

	m.change(Absent, at("c"))
	m.pass(15 * time.Second)
	replacement := m.add("c")
	m.Servers = unseen(m.Servers)
	m.pass(30 * time.Second)
	return m.loads()[replacement] == len(m.Views)
}

func TestAReplacementIsFilledSoonAfterARegionWasRetired(t *testing.T) {
	if !refillsRegionC(t, "a b c", "") {
		t.Fatal("the replacement waits, though no region was retired")
	}
	for _, list := range []string{"", "abc", "abd"} {
		if !refillsRegionC(t, "a b c d", list) {
			t.Errorf("with the list %q, the replacement has not been given the dead server's shards after 30 s", list)
		}
	}
}
