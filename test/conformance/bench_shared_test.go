package conformance

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/redcon"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// backend is one client, or one Redis connection, that a process's callers share. A call is made at once, and awaited later.
// The verbs are the drivers', and "create", which is a put that requires absence.
type backend func(verb, name string) (await func() reply)

type reply struct {
	text string // the total or the value
	at   time.Time
	err  error
}

// crowds are calls that don't wait for each other. The verbs are taken in turn. With no rate, all are made at once, each on a name of its own.
var crowds = []struct {
	name        string
	verbs       []string
	calls, rate int
}{
	{"hot_add", []string{"add"}, 6000, 2000},
	{"hot_put", []string{"put"}, 6000, 2000},
	{"hot_scoreboard", []string{"add", "get"}, 6000, 2000},
	{"hot_create", []string{"create"}, 300, 100},
	{"hot_update", []string{"append"}, 300, 100},
	{"burst_get", []string{"get"}, 5000, 0},
	{"burst_put", []string{"put"}, 5000, 0},
	{"burst_delete", []string{"delete"}, 5000, 0},
}

// BenchmarkShared times a backend with an ordinary token and the default time limit.
func BenchmarkShared(b *testing.B) {
	s := newSite(b)
	open := map[string]func(*testing.B, *site, string) backend{"redis": shareRedis}
	for _, l := range languages {
		open[l.name] = l.share
	}
	for _, in := range []string{"go", "typescript", "csharp", "redis"} {
		for _, c := range crowds {
			b.Run(in+"/"+c.name, func(b *testing.B) {
				for b.Loop() {
					name := string(letters(12))
					grant := auth.Grant{Subject: name, Read: []string{""}, Write: []string{""}, Expires: time.Now().Add(time.Hour)}
					timeCrowd(b, open[in](b, s, must(credentials.Token(s.Credentials(), grant))(b)), name, c.verbs, c.calls, c.rate)
				}
			})
		}
	}
}

// timeCrowd counts a call's time from when it was due.
func timeCrowd(b *testing.B, call backend, name string, verbs []string, calls, rate int) {
	check(b, call("get", name)().err)
	type made struct {
		verb  string
		due   time.Time
		await func() reply
	}
	began, open := time.Now(), make(chan made, calls)
	go func() {
		defer close(open)
		for i := range calls {
			m, on := made{verb: verbs[i%len(verbs)], due: began}, fmt.Sprint(name, i)
			if rate > 0 {
				m.due, on = began.Add(time.Duration(i)*time.Second/time.Duration(rate)), name
				time.Sleep(time.Until(m.due))
			}
			m.await = call(m.verb, on)
			open <- m
		}
	}()
	var took []time.Duration
	var ended time.Time
	var total int
	for m := range open {
		r := m.await()
		if r.err != nil {
			continue
		}
		if took = append(took, r.at.Sub(m.due)); r.at.After(ended) {
			ended = r.at
		}
		if n, err := strconv.Atoi(r.text); err == nil {
			if n < total || n == total && m.verb == "add" {
				b.Errorf("a %s showed %d after %d", m.verb, n, total)
			}
			total = n
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(calls-len(took)), "failed")
	if slices.Sort(took); len(took) > 0 {
		b.ReportMetric(float64(len(took))/ended.Sub(began).Seconds(), "calls/s")
		b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
		b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	}
}

func (l *language) share(b *testing.B, s *site, token string) backend {
	l.prepare(b)
	file := filepath.Join(b.TempDir(), "token")
	check(b, os.WriteFile(file, []byte(token), 0o600))
	d := l.trusting(b, s.ca)
	d.do("connect", "target="+l.target("https", s.server), "timeout=5000", "ca_file="+s.ca, "token_file="+file)
	return func(verb, name string) func() reply {
		args := map[string][]string{"add": {"delta=1"}, "put": {value("x")}, "append": {value("x")}, "create": {value("x"), "if=absent"}}[verb]
		c := d.send(strings.Replace(verb, "create", "put", 1), append(args, "name="+name)...)
		return func() reply {
			a := c.next()
			if a.status != "ok" && a.status != "condition_failed" {
				return reply{err: errors.New(a.String())}
			}
			var text string
			fmt.Sscanf(a.Get("value"), "%x", &text)
			return reply{text: text + a.Get("total"), at: a.at}
		}
	}
}

// shareRedis writes each command at once, as Node's clients do.
func shareRedis(b *testing.B, s *site, token string) backend {
	conn := must(tls.Dial("tcp", s.server.RESP, must(s.TLS())(b)))(b)
	b.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(waitLimit / 4))
	awaited := make(chan chan reply, 10_000)
	b.Cleanup(func() { close(awaited) })
	go func() {
		in := bufio.NewReader(conn)
		for next := range awaited {
			next <- readReply(in)
		}
	}()
	send := func(args ...string) func() reply {
		command, answered := redcon.AppendArray(nil, len(args)), make(chan reply, 1)
		for _, arg := range args {
			command = redcon.AppendBulkString(command, arg)
		}
		conn.Write(command) // the reply tells of any error
		awaited <- answered
		return func() reply { return <-answered }
	}
	check(b, send("AUTH", token)().err)
	return func(verb, name string) func() reply {
		return send(map[string][]string{
			"get": {"GET", name}, "put": {"SET", name, "x"}, "add": {"INCR", name}, "delete": {"UNLINK", name},
			"create": {"SET", name, "x", "NX"}, "append": {"APPEND", name, "x"},
		}[verb]...)
	}
}

// readReply takes any reply but an array. A value must have no line break.
func readReply(in *bufio.Reader) reply {
	line, err := in.ReadString('\n')
	if err == nil && line[0] == '$' && line[1] != '-' {
		line, err = in.ReadString('\n')
	} else if err == nil && line[0] == '-' {
		err = errors.New(line)
	}
	return reply{strings.Trim(line, ":\r\n"), time.Now(), err}
}
