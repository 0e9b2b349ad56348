//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A guest is a TypeScript or C# client in a process of its own, behind its driver from test/conformance.
type guest struct {
	*run
	name  string
	mu    sync.Mutex
	input io.Writer
	calls int
	open  sync.Map // what takes the lines of each call, by its id
}

// An answer is one line from a driver.
type answer struct {
	status string
	url.Values
}

func (a answer) bytes(key string) []byte { b, _ := hex.DecodeString(a.Get(key)); return b }

func (a answer) outcome() string {
	outcomes := map[string]string{"ok": ok, "event": ok, "condition_failed": conflict, "unavailable": refused, "unknown": unknown}
	if outcome := outcomes[a.status]; outcome != "" {
		return outcome
	}
	return invalid
}

// invite starts a guest, which lasts as long as ctx.
func (c *cluster) invite(ctx context.Context, language, region string) *guest {
	g := &guest{run: c.run, name: language + "-" + region}
	cmd, target := exec.CommandContext(ctx, "mono", *guests+"/Driver.exe"), stableName
	if language == "ts" {
		cmd, target = exec.CommandContext(ctx, "node", *guests+"/driver.mjs"), "file:"+c.dir+"/urls"
	}
	args := []string{"target", target, "region", region, "timeout", fmt.Sprint(timeout.Milliseconds())}
	if c.TLS {
		cmd.Env = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+c.dir+"/creds/ca.pem")
		args = append(args, "ca_file", c.dir+"/creds/ca.pem", "token_file", c.dir+"/creds/admin.token")
	}
	g.input, _ = cmd.StdinPipe()
	output, _ := cmd.StdoutPipe()
	cmd.Stderr = os.Stderr
	if err := cmd.Start(); err != nil {
		panic(err)
	}
	go func() {
		if g.listen(output); ctx.Err() == nil {
			g.broken("exit", "%s has ended", g.name)
		}
	}()
	var last answer
	if !await(time.Minute, func() bool { last = g.start("connect", args...)(); return last.status == "ok" }) {
		panic(fmt.Sprint(g.name, " can't connect: ", last))
	}
	return g
}

func (g *guest) listen(output io.Reader) {
	lines := bufio.NewScanner(output)
	for lines.Buffer(nil, 64<<20); lines.Scan(); {
		words := strings.Split(lines.Text(), " ")
		if take, is := g.open.Load(words[0]); is {
			fields, _ := url.ParseQuery(strings.Join(words[2:], "&"))
			if words[1] != "event" {
				g.open.Delete(words[0])
			}
			take.(func(answer))(answer{words[1], fields})
		}
	}
}

// send makes a call, behind those sent before. The arguments are keys and values in turn.
func (g *guest) send(take func(answer), verb string, args ...string) {
	line := verb
	if verb != "connect" {
		line += " space=" + g.space()
	}
	for i := 0; i < len(args); i += 2 {
		line += " " + args[i] + "=" + strings.ReplaceAll(url.QueryEscape(args[i+1]), "+", "%20")
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.calls++
	id := fmt.Sprint("c", g.calls)
	g.open.Store(id, take)
	fmt.Fprintln(g.input, id, line)
}

func (g *guest) start(verb string, args ...string) (wait func() answer) {
	answered := make(chan answer, 1)
	g.send(func(a answer) { answered <- a }, verb, args...)
	return func() answer {
		select {
		case a := <-answered:
			return a
		case <-time.After(6 * timeout):
			return answer{status: "no answer"}
		}
	}
}

// stream hands on the events of a watch, which must never end.
func (g *guest) stream(event func(answer), verb string, args ...string) {
	g.send(func(a answer) {
		if a.status == "event" {
			event(a)
		} else {
			g.broken("watch", "%s's %s %v ended: %v", g.name, verb, args, a)
		}
	}, verb, args...)
}

func (g *guest) do(_ context.Context, o *op) { g.begin(o)() }

func (g *guest) begin(o *op) (wait func()) {
	verb := map[kind]string{get: "get", put: "put", swap: "put", create: "put", del: "delete", remove: "delete", add: "add"}[o.Kind]
	args := []string{"name", o.Key, "value", hex.EncodeToString(makeValue(o.Key, o.Value)), "delta", fmt.Sprint(o.Value)}
	if o.TTL > 0 {
		args = append(args, "ttl", fmt.Sprint(o.TTL.Milliseconds()))
	}
	if o.Kind == swap || o.Kind == remove {
		args = append(args, "if_version", o.ifVersion)
	} else if o.Kind == create {
		args = append(args, "if", "absent")
	}
	answered := g.start(verb, args...)
	return func() { g.fill(o, answered()) }
}

func (g *guest) fill(o *op, a answer) {
	o.Client, o.Outcome, o.Version = g.name, a.outcome(), a.Get("version")
	if o.Outcome != ok && o.Outcome != conflict {
		o.Error = a.status + ": " + a.Get("message")
	} else if a.Has("value") {
		o.saw(a.bytes("value"))
	} else if a.Has("total") {
		o.Seen, _ = strconv.ParseInt(a.Get("total"), 10, 64)
	}
}

// surveyThrough has a guest read the room. A TypeScript client also reads several objects at once, and lists them.
func (l *load) surveyThrough(g *guest) {
	survey := func(verb, name string, keys []string) {
		start := l.now()
		a := g.start(verb, "name", name)()
		for _, key := range keys {
			o := &op{Client: g.name, Key: key, Kind: get, Via: verb, Start: start, End: l.now(), Outcome: ok}
			if a.Has("@"+key) && verb == "list" {
				o.Kind = listed
			} else if a.Has("@" + key) {
				o.saw(a.bytes("@" + key))
			}
			if a.outcome() == ok {
				l.record(o)
			}
		}
	}
	if survey("get_place", "{room}/", names("{room}/", roomKeys)); strings.HasPrefix(g.name, "ts-") {
		survey("get_many", strings.Join(names("mix/", 8), ","), names("mix/", 8))
		survey("list", "mix/", names("mix/", mixKeys))
	}
}

func (l *load) watchThrough(g *guest, key string) {
	opened, waited := l.now(), time.Duration(0)
	g.stream(func(a answer) {
		o := &op{Key: key, Kind: event, Via: "watch", Start: opened, End: l.now(), Waited: waited}
		if g.fill(o, a); strings.HasPrefix(g.name, "ts-") { // C#'s driver has its events and its answers on different threads
			waited = o.End
		}
		l.shown.Store([2]string{g.name, key}, o)
		l.record(o)
	}, "watch", "name", key)
}
