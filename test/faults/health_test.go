package faults

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Load balancers watch /readyz, and scripts watch the exit status of 'theseus status'.
func TestAServerThatIsCutOffSaysSo(t *testing.T) {
	t.Parallel()
	const exitNoMajority = 8
	c := start(t, cluster.Options{Shards: 16})
	s := c.Servers()[0]
	must(t, cluster.Isolate(t.Context(), s))
	eventually(t, "the server to say that it is not ready", func() error {
		if s.Ready(t.Context()) == nil {
			return errors.New("/readyz is 200")
		}
		return nil
	})
	if out, code := theseus(t, "", "status", "--addr", s.Address); code != exitNoMajority || !strings.Contains(out, "lack of a majority") {
		t.Errorf("status exits %d, and prints: %s", code, out)
	}
	must(t, c.Servers()[1].Ready(t.Context()))
	must(t, s.SetFaults(t.Context(), cluster.Faults{}))
	eventually(t, "the server to be ready again", func() error { return s.Ready(t.Context()) })
}

// Region c's only server dies. Its replacement is too new to stand in, so the stand-ins are in other regions.
func TestShardsThatCannotLoseARegionSaySoAndMoveHome(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 5, Shards: 16, RTT: nearRegions})
	observer := c.in("a")[0]
	says := func(want bool) func() error {
		return func() error {
			out, _ := theseus(t, "", "status", "--addr", observer.Address)
			counted := c.metric(observer, "theseus_shards_region_exposed") > 0
			if strings.Contains(out, "Would not survive the loss of a region") != want || counted != want {
				return fmt.Errorf("the metric counts some: %v, and status says: %s", counted, out)
			}
			return nil
		}
	}
	eventually(t, "all to be well", says(false))
	c.in("c")[0].Kill()
	eventually(t, "the risk to be reported", says(true))
	c.add("c")
	c.settle()
	eventually(t, "the shards to be spread again", says(false))
}
