package main

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

func TestARecoveryWarnsOfASpaceWhoseRegionsAreAllDark(t *testing.T) {
	s := client.Status{
		Servers: make([]client.ServerStatus, 2),
		Spaces: []api.SpaceStatus{
			{Space: api.Space{Name: "ledger", Regions: "a"}, Lost: 1},
			{Space: api.Space{Name: "spread", Regions: "a,b"}, Lost: 1},
		},
	}
	s.Servers[0].Region, s.Servers[1].Region, s.Servers[1].Address = "a", "b", "b:7400"
	if warning := warnOfDarkSpaces(s); !strings.Contains(warning, "ledger") || strings.Contains(warning, "spread") {
		t.Errorf("the warning is %q", warning)
	}
}
