package conformance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/history"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// A burst is over both limits of its token. Every call must succeed.
func TestABurstIsPaced(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.Secure = true
	c := clustertest.Start(t, opts)
	ca := filepath.Join(c.Credentials(), credentials.CAFile)
	each(t, func(t *testing.T, l *language) {
		grant := auth.Grant{Subject: l.name, Expires: time.Now().Add(time.Hour), Write: []string{""}, Limits: auth.Limits{Requests: 50, RequestsPerSecond: 200}}
		file := filepath.Join(t.TempDir(), "token")
		check(t, os.WriteFile(file, []byte(must(credentials.Token(c.Credentials(), grant))(t)), 0o600))
		d := l.trusting(t, ca).connect(l.target("https", c.Servers()...), "ca_file="+ca, "token_file="+file)
		var puts []*call
		for i := range 500 {
			puts = append(puts, d.send("put", fmt.Sprint("name=", l.name, i), value("1")))
		}
		for _, put := range puts {
			put.want("ok")
		}
	})
}

// TestSharedClientsOutlastServers has a client make bursts of conditional writes of one object, and of updates
// of another, beside a rival. Its own server is killed, and then a member of the objects' shard.
func TestSharedClientsOutlastServers(t *testing.T) {
	t.Parallel()
	each(t, func(t *testing.T, l *language) {
		c := clustertest.Start(t, options(6))
		db := must(client.Dial(t.Context(), c.Target()))(t)
		defer db.Close()
		record := history.NewRecorder()
		var bursts atomic.Int64
		var outcomes sync.Map // of updates, by the word that each appends
		var playing sync.WaitGroup
		load, stop := context.WithCancel(t.Context())
		defer playing.Wait()
		defer stop()
		var players []*player
		for i, region := range []string{"c", "a"} {
			p := &player{driver: l.start(t).connect(l.target("http", c.Servers()...), "region="+region), record: record, id: uint32(1 + i)}
			players = append(players, p)
			playing.Go(func() {
				for n := uint64(0); load.Err() == nil && !t.Failed(); n++ {
					p.burst(uint64(p.id)<<32+n<<8, &outcomes)
					bursts.Add(1)
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		goOn := func() {
			before := bursts.Load()
			eventually(t, "the clients are at work", func() bool { return bursts.Load() > before+6 || t.Failed() })
		}
		for _, own := range []bool{true, false} {
			goOn()
			victim := players[0].server(c)
			if !own {
				victim = memberIn(c, must(db.Inspect(t.Context(), nameOf(0)))(t).Current, "b")
			}
			victim.Kill()
			must(c.Add(t.Context(), victim.Region))(t)
			check(t, c.WaitSettled(t.Context()))
		}
		goOn()
		stop()
		playing.Wait()
		check(t, history.Check(record.History(), history.Options{CallOrder: true}).Err())

		text := players[0].do("get", "name="+nameOf(1)).Get("value")
		outcomes.Range(func(word, status any) bool {
			times := strings.Count(text, hexOf(word.(string)))
			if !slices.Contains(map[any][]int{"ok": {1}, "unavailable": {0}, "unknown": {0, 1}}[status], times) {
				t.Errorf("the update that appends %s ended as %s, and is there %d times", word, status, times)
			}
			return true
		})
	})
}

// burst makes its calls without awaiting them. Its values follow base.
func (p *player) burst(base uint64, outcomes *sync.Map) {
	var answers sync.WaitGroup
	defer answers.Wait()
	for i := range uint64(12) {
		word := fmt.Sprintf("<%x>", base+i)
		update := p.send("append", "name="+nameOf(1), value(word))
		answers.Go(func() { outcomes.Store(word, update.next().status) })

		op := history.Op{Client: p.id, Start: p.record.Now(), Kind: history.Create, Value: base + i}
		verb, args := "put", []string{"if=absent", value(fmt.Sprint(op.Value))}
		if i == 6 {
			op.Kind, op.Value, verb, args = history.Delete, 0, "delete", nil
		}
		c := p.send(verb, append(args, "name="+nameOf(0))...)
		answers.Go(func() {
			a := c.next()
			switch op.End = p.record.At(a.at); a.status {
			case "ok":
			case "condition_failed":
				var text string
				fmt.Sscanf(a.Get("value"), "%x", &text)
				fmt.Sscan(text, &op.Value)
				op.Outcome = history.Conflict
			default:
				p.t.Errorf("%s: %v", c.line, a)
				op.Outcome = history.Unknown
			}
			p.record.Record(op)
		})
	}
}
