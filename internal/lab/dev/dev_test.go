package dev_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/dev"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestFrontGuardsItsControlsAndOutlivesAServer(t *testing.T) {
	processes := clustertest.Start(t, cluster.Options{Shards: 16})
	front, err := dev.Open(processes, cluster.Ports{}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	defer front.Close()
	first := processes.Servers()[0]
	kill := "/dev/servers/" + first.ID() + "/kill"
	expect := func(want int, method, host, path string, header http.Header) {
		t.Helper()
		req, _ := http.NewRequestWithContext(t.Context(), method, "http://"+host+path, strings.NewReader("value"))
		if req.Header = header; header.Get("Host") != "" {
			req.Host = header.Get("Host")
		}
		res, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		res.Body.Close()
		if res.StatusCode != want {
			t.Fatalf("%s %s %v: %s", method, path, header, res.Status)
		}
	}

	expect(403, "POST", front.HTTP, kill, http.Header{"Origin": {"https://evil.example"}})
	expect(403, "POST", front.HTTP, kill, http.Header{"Sec-Fetch-Site": {"same-site"}})
	expect(403, "POST", front.HTTP, kill, http.Header{"Host": {"evil.example"}, "Origin": {"http://evil.example"}, "Sec-Fetch-Site": {"same-origin"}})
	expect(405, "GET", front.HTTP, kill, nil)
	expect(404, "POST", first.HTTP, kill, nil)
	expect(409, "POST", front.HTTP, "/dev/regions/..%2Fx/add", nil)
	if !first.Running() {
		t.Fatal("a refused request killed the server")
	}

	expect(200, "POST", front.HTTP, kill, http.Header{"Origin": {"http://" + front.HTTP}})
	if first.Running() {
		t.Fatal("the server is still running")
	}
	db, err := client.Dial(t.Context(), front.Native, client.Pinned())
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, err := db.Put(t.Context(), "a//b", []byte("value")); err != nil {
		t.Fatal(err)
	}
	expect(200, "GET", front.HTTP, "/v1/objects/a//b", nil)

	// An EventSource would never try again after another status.
	for _, s := range processes.Running() {
		s.Kill()
	}
	expect(503, "GET", front.HTTP, "/v1/objects/a//b", nil)
	expect(200, "GET", front.HTTP, "/v1/objects/a//b", http.Header{"Accept": {"text/event-stream"}})
}

// A test can't suspend the machine. To the servers it looks the same if every wall clock is set forward in turn.
func TestTheServersGetOverAStepOfTheClock(t *testing.T) {
	processes := clustertest.Start(t, cluster.Options{Shards: 4, Flags: []string{"--emulate-clock-error=-1h"}})
	await := func(s *cluster.Server, what string, is func(cluster.Metrics) bool) {
		t.Helper()
		for end := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
			if metrics, err := s.Metrics(t.Context()); err == nil && is(metrics) {
				return
			} else if time.Now().After(end) {
				t.Fatalf("waited a minute for %s: %v", what, err)
			}
		}
	}
	confirmed := func(m cluster.Metrics) bool { return m["theseus_clock_in_doubt"] == 0 }
	for _, s := range processes.Servers() {
		for _, other := range processes.Servers() {
			await(other, "the time", confirmed)
		}
		s.Kill()
		s.AddFlags("--emulate-clock-error=0s")
		if err := s.Start(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	await(processes.Servers()[0], "the doubt", func(m cluster.Metrics) bool { return !confirmed(m) })
	front, err := dev.Open(processes, cluster.Ports{}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	defer front.Close()
	for _, s := range processes.Servers() {
		await(s, "the machine's time", func(m cluster.Metrics) bool { return confirmed(m) && m["theseus_clock_error_seconds"] < 2 })
	}
}
