package client

import (
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A server with no chains ignores the mark, and records the outcome under another id than the one that newer servers look for.
func TestAChainedAddInDoubtGoesToNoServerWithoutChains(t *testing.T) {
	server := func(maxChain int) *conn {
		cn := &conn{client: &Client{session: new(session)}, maxChain: maxChain}
		cn.clock.reading, cn.clock.at = 1e15, time.Now()
		return cn
	}
	resentTo := func(second *conn) bool {
		a, req, deadline := attempts{flight: new(flight)}, new(pb.Request), time.Now().Add(time.Minute)
		if !a.next(server(api.MaxChain), req, deadline) || !req.Retry.Chained || !a.lost(nil) {
			t.Fatalf("the first attempt is %v", req.Retry)
		}
		return a.next(second, req, deadline)
	}
	if !resentTo(server(api.MaxChain)) {
		t.Error("the add is not retried at a server with chains")
	}
	if resentTo(server(0)) {
		t.Error("the add is sent again, to a server that knows it by another id")
	}
}
