//go:build linux

package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A teller is a bank's way in for a client other than Go's.
type teller interface {
	// pay makes a transfer, and fills in who made it, its outcome and its number.
	pay(ctx context.Context, b *bank, t *transfer)
	snapshot(ctx context.Context, names []string) (by string, objects map[string]client.Object)
}

// steps are a transfer's, as the drivers take them. HTTP has the same words.
func (b *bank) steps(t *transfer) []map[string]any {
	from, to, gold := t.parts()
	steps := []map[string]any{{"op": "add", "name": b.counter(), "delta": 1}, {"op": "append", "name": b.journal(), "value": t.entry},
		{"op": "add", "name": b.account(from), "delta": -gold}, {"op": "add", "name": b.account(to), "delta": gold}}
	if strings.HasSuffix(t.entry, bounded) {
		steps[2]["min"] = overdraft
	}
	return steps
}

func (g *guest) pay(_ context.Context, b *bank, t *transfer) {
	var args []string
	for i, step := range b.steps(t) {
		for key, value := range step {
			if key == "value" {
				value = hex.EncodeToString([]byte(t.entry))
			}
			args = append(args, fmt.Sprint(i, ".", key), fmt.Sprint(value))
		}
	}
	a := g.start("commit", args...)()
	t.by, t.outcome = g.name, a.outcome()
	fmt.Sscan(a.Get("totals"), &t.number)
}

func (g *guest) snapshot(_ context.Context, names []string) (string, map[string]client.Object) {
	if a := g.start("snapshot", "name", strings.Join(names, ","))(); a.outcome() == ok {
		return g.name, a.applyTo(map[string]client.Object{})
	}
	return g.name, nil
}

func (a answer) applyTo(objects map[string]client.Object) map[string]client.Object {
	for key := range a.Values {
		objects[strings.TrimPrefix(key, "@")] = client.Object{Value: a.bytes(key)}
	}
	return objects
}

func (b *bank) observeThrough(g *guest) {
	opened, objects := b.now(), map[string]client.Object{}
	g.stream(func(a answer) {
		b.saw(view{by: g.name, via: "watch", start: opened, end: b.now()}, a.applyTo(objects))
	}, "watch_place", "name", b.place+"/now/")
	b.follows(g.name)
	g.send(func(a answer) {
		if number, _ := strconv.ParseInt(a.Get("number"), 10, 64); a.status == "event" {
			b.heard(g.name, number, string(a.bytes("value")))
		} else {
			b.stopped(g.name, a.status == "log_gone", a)
		}
	}, "follow", "name", b.journal())
}

const spacePath = "/v1/spaces/" + homeSpace

func (w *web) pay(ctx context.Context, b *bank, t *transfer) {
	body, _ := json.Marshal(map[string]any{"steps": b.steps(t)})
	var done struct{ Totals []int64 }
	by, res, body, err := w.write(ctx, http.MethodPost, spacePath+"/commit", http.Header{}, body)
	if t.by, t.outcome = by, outcomeOf(res, err); t.outcome == ok && json.Unmarshal(body, &done) == nil {
		t.number = done.Totals[0]
	}
}

// read decodes the JSON of a GET at any server. The status is 0 if there is none.
func (w *web) read(ctx context.Context, path string, into any) (status int) {
	res, body, err := w.request(ctx, w.server(), http.MethodGet, spacePath+path, nil, nil)
	if err != nil || json.Unmarshal(body, into) != nil {
		return 0
	}
	return res.StatusCode
}

func (w *web) snapshot(ctx context.Context, names []string) (string, map[string]client.Object) {
	var got struct {
		Objects []struct{ Name, Value string }
	}
	if w.read(ctx, "/snapshot?"+url.Values{"name": names}.Encode(), &got) != http.StatusOK {
		return "http", nil
	}
	objects := map[string]client.Object{}
	for _, o := range got.Objects {
		objects[o.Name] = client.Object{Value: []byte(o.Value)}
	}
	return "http", objects
}

// page reads the bank's log by its cursor, each time at another server.
func (b *bank) page(ctx context.Context, w *web) {
	b.follows("http")
	for after := "0"; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		var page struct {
			Cursor  string
			Entries []struct {
				Number int64
				Value  string
			}
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		status := w.read(ctx, "/logs/"+b.journal()+"?after="+url.QueryEscape(after), &page)
		if cancel(); status == http.StatusGone {
			b.stopped("http", true, status)
			return
		} else if status == http.StatusOK {
			after = page.Cursor
			for _, e := range page.Entries {
				b.heard("http", e.Number, e.Value)
			}
		}
	}
}

// pay watches the counter, as Redis has no logs and so must name its entry.
func (d *redis) pay(ctx context.Context, b *bank, t *transfer) {
	t.by, t.outcome = "redis", refused
	replies := d.ask(ctx, []string{"WATCH", b.counter()}, []string{"GET", b.counter()})
	if len(replies) != 2 || replies[0] != "+OK" || strings.HasPrefix(replies[1], "-") {
		d.hangUp()
		return
	}
	count, _ := strconv.ParseInt(replies[1], 10, 64)
	from, to, gold := t.parts()
	t.entry = strings.TrimSuffix(t.entry, bounded)
	replies = d.ask(ctx, []string{"MULTI"}, []string{"INCR", b.counter()}, []string{"SET", client.EntryName(b.entries(), count+1), t.entry},
		[]string{"DECRBY", b.account(from), fmt.Sprint(gold)}, []string{"INCRBY", b.account(to), fmt.Sprint(gold)}, []string{"EXEC"})
	if len(replies) == 9 {
		t.outcome = ok
		t.number, _ = strconv.ParseInt(replies[5][1:], 10, 64)
	} else if replies == nil || strings.HasPrefix(replies[5], "-UNKNOWN") {
		t.outcome = unknown
	}
}

func (d *redis) snapshot(ctx context.Context, names []string) (string, map[string]client.Object) {
	replies := d.ask(ctx, append([]string{"MGET"}, names...))
	if len(replies) != len(names) {
		return "redis", nil
	}
	objects := map[string]client.Object{}
	for i, name := range names {
		objects[name] = client.Object{Value: []byte(replies[i])}
	}
	return "redis", objects
}

// ask gives the replies to commands, with each array's elements in its place, or nil if the connection fails.
func (d *redis) ask(ctx context.Context, commands ...[]string) (replies []string) {
	if d.conn == nil {
		if d.pipeline(ctx, nil); d.conn == nil {
			return nil
		}
	}
	var out []byte
	for _, words := range commands {
		out = encode(out, words...)
	}
	err := d.send(ctx, out, 0)
	for due := len(commands); due > 0 && err == nil; due-- {
		var line string
		if line, err = d.in.ReadString('\n'); err != nil {
			break
		}
		line = strings.TrimSpace(line)
		if n, _ := strconv.Atoi(line[1:]); line[0] == '*' && n >= 0 {
			due += n
			continue
		} else if line[0] == '$' && n >= 0 {
			value := make([]byte, n+2)
			_, err = io.ReadFull(d.in, value)
			line = string(value[:n])
		}
		replies = append(replies, line)
	}
	if err != nil {
		d.hangUp()
		return nil
	}
	return replies
}

func (d *redis) hangUp() {
	if d.conn != nil {
		d.conn.Close()
		d.conn = nil
	}
}
