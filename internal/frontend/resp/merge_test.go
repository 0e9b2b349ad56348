package resp

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
)

// behindSlowRead sends commands on x, which all wait for its read. It returns their replies, and the requests that they made.
// The hook may answer those in the store's place.
func behindSlowRead(t *testing.T, commands string, hook func(fixture, api.Request) *api.Result) (replies string, requests []string) {
	f := start(t)
	conn, err := net.Dial("tcp", f.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var mu sync.Mutex
	var endRead func()
	f.server.Intercept(func(req api.Request, done func(api.Result)) {
		mu.Lock()
		defer mu.Unlock()
		if endRead == nil {
			endRead = func() { f.Store.Do(req, done) }
			io.WriteString(conn, strings.ReplaceAll(commands, "; ", "\r\n")+"\r\nGET last\r\nQUIT\r\n")
			return
		}
		if req.Name == "last" {
			endRead()
		} else {
			requests = append(requests, fmt.Sprintf("%s %s%d", map[api.Op]string{api.Get: "get", api.Put: "put", api.Delete: "delete", api.Add: "add"}[req.Op], req.Value, req.Delta))
		}
		if res := hook(f, req); res != nil && req.Name == "x" {
			done(*res)
		} else {
			f.Store.Do(req, done)
		}
	})
	io.WriteString(conn, "GET x\r\n")
	all, _ := io.ReadAll(conn)
	lines := strings.Split(regexp.MustCompile(`(?m)^\$\d+\r\n| .*[^\r\n]`).ReplaceAllString(string(all), ""), "\r\n")
	mu.Lock()
	defer mu.Unlock()
	return strings.Join(lines[1:len(lines)-3], " "), requests
}

func TestCommandsThatWaitForOneKeyAreMerged(t *testing.T) {
	failing := func(op api.Op, value string, err error) func(fixture, api.Request) *api.Result {
		return func(_ fixture, req api.Request) *api.Result {
			if req.Op == op && string(req.Value) == value {
				return &api.Result{Err: err}
			}
			return nil
		}
	}
	calm := failing(0, "", nil)
	total := func(fixture, api.Request) *api.Result { return &api.Result{Value: []byte("1000")} }
	rival := func(values ...string) func(fixture, api.Request) *api.Result {
		return func(f fixture, req api.Request) *api.Result {
			if req.If != api.Always && len(values) > 0 {
				f.Store.Apply(api.Request{Op: api.Put, Name: "x", Value: []byte(values[0]), Sum: api.Checksum([]byte(values[0]))})
				values = values[1:]
			}
			return nil
		}
	}
	for _, c := range []struct {
		commands          string
		hook              func(fixture, api.Request) *api.Result
		replies, requests string
	}{
		{"SET x 1; GET x; INCR x; SET x b; GET x", calm, "+OK 1 :2 +OK b", "put b0"},
		{strings.Repeat("SET x a; ", 5*windowKeys) + "GET x", calm, strings.Repeat("+OK ", 5*windowKeys) + "a", "put a0"},
		{"INCR x; GET x; DECRBY x 5; INCRBY x 10", total, ":995 995 :990 :1000", "add 6"},
		{"SET x a; DEL x; GET x", calm, "+OK :1 $-1", "put a0, delete 0"},
		{"SET x a; GET x; SETNX x b; SET x c", failing(api.Put, "c", api.ErrUnknown), "-UNKNOWN -UNAVAILABLE -UNAVAILABLE -UNKNOWN", "put c0"},
		{"SET x a; GET x; SET x c", failing(api.Put, "c", api.ErrUnavailable), "-UNAVAILABLE -UNAVAILABLE -UNAVAILABLE", "put c0"},
		{"SET x a; SET x c; GET x", failing(api.Put, "c", api.ErrDenied), "+OK -NOPERM a", "put c0, put a0, put c0, get 0"},
		{"GET x; GET x; SET x a", failing(api.Get, "", api.ErrUnavailable), "-UNAVAILABLE -UNAVAILABLE +OK", "get 0, put a0"},
		{"SETNX x a; SETNX x b; GET x", rival("r"), ":0 :0 r", "put a0"},
		{"APPEND x a; APPEND x b", rival("r", "ss"), ":3 :4", "get 0, put ab0, put rab0, put ssab0"},
		{"SETNX x a; SET x b", rival("r", "s"), ":0 +OK", "put b0, put b0, put b0"},
	} {
		replies, requests := behindSlowRead(t, c.commands, c.hook)
		if made := strings.Join(requests, ", "); replies != c.replies || made != c.requests {
			t.Errorf("%.60s: answered %.60q by %.60q, want %.60q by %q", c.commands, replies, made, c.replies, c.requests)
		}
	}
}
