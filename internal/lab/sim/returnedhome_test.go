package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Every server at home has a write that the recovery gave up, and can take no seat until it has saved that.
func TestAHomeThatReturnsAfterItsRecoveryTakesSeatsAgain(t *testing.T) {
	m := plain
	m.Servers, m.Regions = 4, 2
	m.Spaces = []space.Space{{Name: "plaza", Home: "a", Survive: space.Region, Shards: 1}}
	playWith(t, m, func(s scene) {
		s.createSpaces()
		s.runFor(20 * time.Second)
		home, far := farScene{scene: s, object: s.objects[1]}.members()
		s.spaces.spaceOf["x"] = "plaza"
		put := func(at *process) register.Status {
			return s.ask(at, node.Request{Op: node.Write, Value: counterValue(1)}).Status
		}
		for _, p := range home {
			for _, other := range s.machines {
				if other.region != p.region {
					s.cut(p.machine, other, 5*time.Second, false)
				}
			}
		}
		s.require(put(home[0]) == register.Unknown, "the put is not at home alone")
		for _, p := range home {
			s.stop(p.machine)
		}
		for _, other := range s.machines { // so that only the home can give the shard a second region
			if other.region == far.region && other != far.machine {
				s.remove(other, "is destroyed")
			}
		}
		s.acceptLossAt(far.machine)
		for _, p := range home {
			s.start(p.machine)
		}
		s.runFor(2 * time.Minute)
		s.require(put(far) == register.OK, "the shard takes no write")
		s.require(slices.ContainsFunc(slices.Collect(maps.Keys(far.disk.others)), func(name string) bool { return strings.Contains(name, "lost+found/") }), "nothing was saved")
	})
}
