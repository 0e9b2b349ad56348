package main

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func TestStatusSaysToKeepASetAsideDisk(t *testing.T) {
	for disks := range 2 {
		s := client.Status{Cluster: "c", Settled: true, Self: api.Report{SetAside: disks}}
		if out := statusVerdict(s); strings.Contains(out, "Don't delete it") != (disks > 0) {
			t.Errorf("with %d disks that are needed: %s", disks, out)
		}
	}
	// Only a server itself knows of its set-aside disks, and another may be the one that answers.
	full := client.ServerStatus{Capacity: api.Capacity{Refusing: api.RefusingShards}}
	if out := fullServers([]client.ServerStatus{full}); !strings.Contains(out, "Delete nothing in their data folders") {
		t.Error(out)
	}
	for _, full.AwaitsRoom = range []bool{false, true} {
		if out := fullServers([]client.ServerStatus{full}); strings.Contains(out, "waits for more disk") != full.AwaitsRoom {
			t.Error(out)
		}
	}
}
