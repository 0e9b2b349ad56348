package faults

import "testing"

// A firewall drops TCP between the servers, and lets gossip through.
func TestStatusSaysSoWhenOnlyGossipGetsThrough(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	if out, passed := behindFirewall(t, "only-udp.sh"); !passed {
		t.Errorf("%s", out)
	}
}

func TestAServerWhoseLinkDropsLargePacketsIsReplaced(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	if out, passed := behindFirewall(t, "large-packets.sh"); !passed {
		t.Errorf("%s", out)
	}
}
