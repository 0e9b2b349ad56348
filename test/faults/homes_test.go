package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// startIn starts a server for each letter, in the region of that name.
func startIn(t *testing.T, regions string, opts cluster.Options) testCluster {
	t.Helper()
	c := empty(t, opts)
	for _, region := range regions {
		c.add(string(region))
	}
	must(t, c.Init(bounded(t)))
	return c
}

// awaitShape waits until the objects of a space are in these regions, such as "aab", and never twice in a zone.
func (c testCluster) awaitShape(db *client.Client, want string) {
	c.t.Helper()
	for i := range 24 {
		eventually(c.t, "the space to be in "+want, func() error {
			in, err := db.Inspect(bounded(c.t), fmt.Sprint("o", i))
			var zones []string
			for _, id := range in.Current {
				if s := c.ByID(id); s != nil {
					zones = append(zones, s.Region+s.Zone)
				}
			}
			slices.Sort(zones)
			got := ""
			for _, zone := range slices.Compact(zones) {
				got += zone[:1]
			}
			if err == nil && got != want {
				err = fmt.Errorf("shard %d is in %v", in.Shard, zones)
			}
			return err
		})
	}
}

func TestAHomeLosesAZoneIsDrainedAndMovesWithNoFailedCall(t *testing.T) {
	t.Parallel()
	// The region nearest to a is not the first by name.
	c := startIn(t, "abcaba", cluster.Options{Zones: 3, Shards: 8, RTT: "a-b=60,b-c=80,a-c=10"})
	at := c.in("c")[0].Address
	create := []string{"space", "create", homedSpace, "--shards", "8", "--addr", at, "--home"}
	refused(t, "--home needs --survive", "", append(create, "a")...)
	refused(t, "the regions are a, b, c", "", append(create, "A", "--survive", "zone")...)
	refused(t, `not of a "rack"`, "", append(create, "a", "--survive", "rack")...)
	if out, code := theseus(t, "", append(create, "a", "--survive", "zone")...); code != 0 || !strings.Contains(out, "far copy belongs in c") {
		t.Fatalf("exit %d, %s", code, out)
	}
	refused(t, "made with a home", "", "space", "move", "default", "--home", "b", "--addr", at)
	refused(t, "the regions are a, b, c", "", "space", "move", homedSpace, "--home", "d", "--addr", at)
	city := c.pinned(c.in("c")[0]).Space(homedSpace)
	c.awaitShape(city, "aac")

	l := loadAtHome(t, c, "a", "a", "b")
	l.flow()
	must(t, c.in("a")[0].Remove())
	c.awaitShape(city, "aac")
	c.add("a")
	c.retire(c.in("a")[0])
	c.awaitShape(city, "aac")
	if out, code := theseus(t, "", "space", "move", homedSpace, "--home", "b", "--addr", at); code != 0 {
		t.Fatalf("exit %d, %s", code, out)
	}
	c.awaitShape(city, "abb")
	c.settle()
	l.flow()
	l.stop()
	if s := summarise(l.history.History().Ops); s.failed() > 0 {
		t.Errorf("calls failed: %v", s)
	}
	l.readBack(city)
	l.check()
}

func TestStatusSaysWhenShardsDependOnAZone(t *testing.T) {
	t.Parallel()
	refused(t, "--zone", "", "server", "--data-dir", t.TempDir(), "--region", "a", "--zone", "z1\r")
	c := startIn(t, "aaa", cluster.Options{Zones: 2, Shards: 8})
	const warning = "Would not survive the loss of a zone: 8 shards"
	if out, _ := theseus(t, "", "status", "--addr", c.Servers()[0].Address); !strings.Contains(out, warning) || !strings.Contains(out, " z2 ") {
		t.Errorf("with two zones, the status is\n%s", out)
	}
	third, err := c.AddSpec(bounded(t), cluster.Spec{Region: "a", Zone: "z3"})
	must(t, err)
	c.awaitShape(c.pinned(c.Servers()[0]), "aaa")
	c.settle()
	if out, _ := theseus(t, "", "status", "--json", "--addr", third.Address); !strings.Contains(out, `"zone_exposed":[]`) || !strings.Contains(out, `"zone":"z3"`) {
		t.Errorf("with three zones, the status is\n%s", out)
	}
}
