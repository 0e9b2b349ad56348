package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestUpdates tries conditions, adds and expiry through each frontend of one cluster.
func TestUpdates(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 8, RTT: "a-b=4,b-c=8,a-c=12"})
	t.Run("Go", func(t *testing.T) { updatesInGo(t, c) })
	t.Run("HTTP", func(t *testing.T) { updatesOverHTTP(t, c.Servers()[0]) })
	t.Run("command line", func(t *testing.T) { updatesOnTheCommandLine(t, c.Servers()[1]) })
}

func connect(t *testing.T, target string, opts ...client.Option) *client.Client {
	t.Helper()
	db, err := client.Dial(t.Context(), target, opts...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func updatesInGo(t *testing.T, c *cluster.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	db := connect(t, c.Target(), client.WithCache(1<<20))
	want := func(kind error) func(any, error) {
		return func(_ any, err error) {
			if t.Helper(); !errors.Is(err, kind) {
				t.Fatalf("got %v, want %v", err, kind)
			}
		}
	}
	ttl := func(least, most time.Duration) {
		t.Helper()
		for range 2 { // the second comes from the cache
			if o, err := db.Get(ctx, "lock"); err != nil || o.TTL() < least || o.TTL() > most {
				t.Fatalf("got %v left (%v), want %v to %v", o.TTL(), err, least, most)
			}
		}
	}
	first, err := db.Put(ctx, "lock", []byte("ana"), client.IfAbsent(), client.TTL(time.Hour))
	want(nil)(nil, err)
	_, err = db.Put(ctx, "lock", []byte("bo"), client.IfAbsent())
	if failed, ok := errors.AsType[*client.ConditionError](err); !ok || string(failed.Current.Value) != "ana" || string(failed.Current.Version) != string(first) || failed.Current.TTL() == 0 {
		t.Fatalf("a failed condition gave %#v", err)
	}
	want(client.ErrInvalid)(db.Put(ctx, "lock", []byte("bo"), client.IfVersion(nil)))
	want(client.ErrInvalid)(db.Put(ctx, "lock", []byte("bo"), client.TTL(0)))
	want(client.ErrInvalid)(db.Put(ctx, "lock", []byte("bo"), client.IfAbsent(), client.IfVersion(first)))
	want(client.ErrNotANumber)(db.Add(ctx, "lock", 1))
	want(nil)(db.Expire(ctx, "lock", 3*time.Hour, client.IfVersion(first)))
	want(client.ErrConditionFailed)(nil, db.Delete(ctx, "lock", client.IfVersion(first)))
	want(nil)(db.Put(ctx, "lock", []byte("9"), client.KeepTTL()))
	want(client.ErrOverflow)(db.Add(ctx, "lock", math.MaxInt64))
	if total, err := db.Add(ctx, "lock", -10); total != -1 || err != nil {
		t.Fatalf("9 - 10 gave %d, %v", total, err)
	}
	ttl(2*time.Hour, 3*time.Hour)
	last, err := db.Persist(ctx, "lock")
	want(nil)(nil, err)
	ttl(0, 0)
	want(nil)(nil, db.Delete(ctx, "lock", client.IfVersion(last)))
	want(client.ErrConditionFailed)(db.Expire(ctx, "lock", time.Hour))

	var rivals sync.WaitGroup
	for i := range 12 {
		rival := connect(t, c.Target(), client.WithRegion(string(rune('a'+i%3))))
		rivals.Go(func() {
			if _, err := rival.Update(ctx, "tally", func(tally []byte, _ bool) ([]byte, error) { return append(tally, '|'), nil }); err != nil {
				t.Error(err)
			}
		})
	}
	rivals.Wait()
	want(io.EOF)(db.Update(ctx, "tally", func([]byte, bool) ([]byte, error) { return []byte("x"), io.EOF }))
	if o, err := db.Get(ctx, "tally"); len(o.Value) != 12 {
		t.Errorf("12 updates left %q, %v", o.Value, err)
	}
}

func updatesOverHTTP(t *testing.T, s *cluster.Server) {
	want := func(request, body string, status int, says string, header ...string) http.Header {
		t.Helper()
		method, path, _ := strings.Cut(request, " ")
		req, _ := http.NewRequestWithContext(t.Context(), method, "http://"+s.HTTP+"/v1/objects/web/"+path, strings.NewReader(body))
		for i := 0; i < len(header); i += 2 {
			req.Header.Add(header[i], header[i+1])
		}
		res, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer res.Body.Close()
		if text, _ := io.ReadAll(res.Body); res.StatusCode != status || !strings.Contains(string(text), says) {
			t.Fatalf("%s %q: got %d %s, want %d with %q", request, header, res.StatusCode, text, status, says)
		}
		return res.Header
	}
	want("PUT x", "ana", 412, `"found":false`, "If-Match", "*")
	first := want("PUT x?ttl=1h", "ana", 204, "", "If-None-Match", "*").Get("ETag")
	if h := want("PUT x", "bo", 412, `"value_base64":"YW5h"`, "If-None-Match", "*"); h.Get("ETag") != first {
		t.Errorf("412 came with %v, and not with %s", h, first)
	}
	want("PUT x", "bo", 412, "condition_failed", "If-Match", `"from-elsewhere"`)
	want("PUT x", "bo", 400, "If-Match", "If-Match", "")
	want("PUT x", "bo", 400, "If-None-Match", "If-None-Match", first)
	for _, ttl := range []string{"0", "-1", "", "soon", "1;2"} {
		want("PUT x?ttl="+ttl, "bo", 400, "invalid")
	}
	want("POST x?add=1", "", 409, "not_a_number")
	renewed := want("POST x?ttl=7200", "", 204, "", "If-Match", first).Get("ETag")
	want("DELETE x", "", 412, "", "If-Match", first)
	want("PUT x?ttl=keep", "40", 204, "", "If-Match", renewed)
	want("POST x?add=2", "", 200, "42")
	want("POST x?add=9223372036854775807", "", 409, "overflow")
	if left, _ := time.ParseDuration(want("GET x", "", 200, "42").Get("Theseus-TTL") + "s"); left < time.Hour || left > 2*time.Hour {
		t.Errorf("%v is left of two hours", left)
	}
	if h := want("GET x", "", 304, "", "If-None-Match", want("GET x", "", 200, "42").Get("ETag")); h.Get("Theseus-TTL") == "" {
		t.Errorf("304 came with %v, so a cache keeps the time left that it had", h)
	}
	want("DELETE x", "", 204, "", "If-Match", want("POST x?ttl=none", "", 204, "").Get("ETag"))
	want("GET x", "", 404, "")
}

func updatesOnTheCommandLine(t *testing.T, s *cluster.Server) {
	var shown struct {
		Version string
		TTL     int64 `json:"ttl_ms"`
	}
	want := func(line string, code int, says string) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), append(strings.Fields(line), "--addr", s.Address)...)
		out, _ := cmd.CombinedOutput()
		if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), says) {
			t.Fatalf("theseus %s: got %v with %s, want %d with %q", line, cmd.ProcessState, out, code, says)
		}
		_ = json.Unmarshal(out, &shown) // most output isn't JSON
	}
	want("put cli/x ana --if-absent --ttl 1h --json", 0, "version")
	first := shown.Version
	want("put cli/x bo --if-absent", 7, "ana")
	want("add cli/x 1", 1, "not a number")
	want("expire cli/x 2h --json --if-version "+first, 0, "version")
	want("delete cli/x --if-version "+first, 7, "condition failed")
	want("put cli/x 40 --keep-ttl --if-version "+shown.Version, 0, "")
	want("add cli/x -50", 0, "-10")
	if want("get cli/x --json", 0, `"value":"-10"`); shown.TTL < time.Hour.Milliseconds() {
		t.Errorf("%d ms are left of two hours", shown.TTL)
	}
	want("delete cli/x --if-version "+shown.Version, 0, "")
	want("expire cli/x never", 7, "no such object")
}
