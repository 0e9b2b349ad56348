package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// Newcomers drive moves, so with the only possible one held still, a drain stays
// under way for as long as the test takes to look.
func TestOverviewNamesAMoveUnderWay(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	await := func(what string, look func() (got any, ok bool)) {
		t.Helper()
		for got, ok := look(); !ok; got, ok = look() {
			if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("waiting for %s, last saw %+v", what, got)
			}
		}
	}
	servers := startServers(t, "a", "a", "b", "c")
	leaver, heir, onlooker := servers[0], servers[1], servers[2]
	await("all to meet", func() (any, bool) {
		status, _ := leaver.Status(ctx)
		return status, len(status.Servers) == len(servers)
	})
	if err := leaver.Init(ctx, api.InitOptions{Shards: 16}); err != nil {
		t.Fatal(err)
	}
	for _, s := range servers {
		await("all to settle", func() (any, bool) {
			status, _ := s.Status(ctx)
			idle := slices.ContainsFunc(status.Servers, func(row api.ServerStatus) bool { return row.State != api.Live || row.Shards < 8 })
			return status, status.Settled && !idle
		})
	}

	held := make(chan struct{})
	go heir.event(func() { close(held); <-t.Context().Done() })
	<-held
	leaver.event(func() { leaver.node.Operator().Drain(); leaver.announce(leaver.node.Status().State()) })

	// The names are spelled out, because it is by these that the page reads them.
	want := fmt.Sprintf(`[{"from":%q,"to":%q,"reason":"drain","shards":8}]`, leaver.self.ID, heir.self.ID)
	for _, s := range []*Server{leaver, onlooker} {
		await("the flows "+want, func() (any, bool) {
			w := httptest.NewRecorder()
			s.serveOverview(w, nil)
			var overview map[string]json.RawMessage
			var moving []int
			ok := json.Unmarshal(w.Body.Bytes(), &overview) == nil && json.Unmarshal(overview["moving"], &moving) == nil
			return w.Body.String(), ok && string(overview["flows"]) == want && len(moving) == 8
		})
	}
}

// startServers starts one in each region given. They end with the test.
func startServers(t *testing.T, regions ...string) (servers []*Server) {
	var seeds []string
	for _, region := range regions {
		cfg := configOnFreePorts(t, region)
		seeds = append(seeds, cfg.Listen)
		cfg.Join = seeds
		socks, err := listen(cfg)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socks.close() })
		s, err := open(t.Context(), cfg, newOrders(), socks)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.close() })
		s.start(socks)
		servers = append(servers, s)
	}
	return servers
}
