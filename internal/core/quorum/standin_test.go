package quorum

import "testing"

// A server is voted out and drops its copy. Its stand-in dies, and the server stands in for that one.
func TestAServerCanStandInForItself(t *testing.T) {
	c := Config{Members: []ServerID{3, 5, 4}, StandIns: []StandIn{{ID: 4, For: 4}}}
	if !c.IsStandIn(4) || c.IsStandIn(5) {
		t.Errorf("%v should mark server 4 alone", c)
	}
}
