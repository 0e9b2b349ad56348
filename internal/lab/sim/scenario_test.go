package sim

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

var rewrite = flag.Bool("update", false, "rewrite the traces in testdata")

// scene is a cluster without faults: three copies of one shard with one object,
// on servers 1 to 3. A message takes 5 ms and a sync 1 ms.
type scene struct{ *world }

var plain = mix{Replicas: 3, Servers: 3, Regions: 1, Shards: 1, Objects: 1, CopyRate: 1 << 20, Limits: limits.Default}

func play(t *testing.T, script func(scene)) {
	t.Helper()
	playWith(t, plain, script)
}

func playWith(t *testing.T, m mix, script func(scene)) {
	t.Helper()
	w := newWorld(1, nil)
	w.mix = m
	err := w.try(func() {
		w.bootstrap()
		w.runFor(5 * time.Second)
		script(scene{w})
		w.checkHistory()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// do runs an operation at a server, and what follows from it.
func (s scene) do(at quorum.ServerID, kind opKind) { s.doTo(s.objects[0], at, kind) }

func (s scene) doTo(o *object, at quorum.ServerID, kind opKind) {
	c := s.call(s.listener(at), kind, o, 5*time.Second, nil)
	for !c.ended {
		s.runFor(ms)
	}
	if c.status != register.OK {
		s.failf("%v ends as %s", c, statusNames[c.status])
	}
	s.runFor(50 * ms)
}

// swapOut replaces a server by a new one, and waits until it has been wiped.
func (s scene) swapOut(m *machine) {
	s.swap(m.proc)
	s.await(handoverLimit, func() string {
		if !m.gone {
			return m.String() + " has not drained"
		}
		return ""
	})
}

var (
	background = regexp.MustCompile(`gossip|hears of|bootstrap|synced ledger|synced time bound$`)
	tagText    = regexp.MustCompile(`\d+\.\d+/\w+\.\d+`)
	clutter    = regexp.MustCompile(`shard 0:? | "k0"| (round|id|flags)=\w+| range=\{.*\}|/\w+| ledger| value=\B| deleted=false|, knowing.*`)
)

// traced returns what happens during f, in milliseconds from its first step and
// without what only pairs messages up.
func (s scene) traced(f func()) string {
	var raw, out strings.Builder
	s.trace = &raw
	f()
	s.trace = nil
	var first time.Duration
	tags := map[string]string{register.Tag{}.String(): "none"}
	name := func(tag string) string {
		if tags[tag] == "" {
			tags[tag] = fmt.Sprint("t", len(tags))
		}
		return tags[tag]
	}
	for line := range strings.Lines(raw.String()) {
		seconds, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		at, _ := time.ParseDuration(seconds + "s")
		if background.MatchString(text) {
			continue
		}
		if out.Len() == 0 {
			first = at
		}
		fmt.Fprintf(&out, "%4d %s\n", (at - first).Milliseconds(), clutter.ReplaceAllString(tagText.ReplaceAllStringFunc(text, name), ""))
	}
	return out.String()
}

// TestScenarios compares the messages of the common cases with testdata, where
// they can be read. After a deliberate change, run it with -update.
func TestScenarios(t *testing.T) {
	scenarios := map[string]func(s scene) string{
		"write": func(s scene) string { return s.traced(func() { s.do(1, opWrite) }) },
		"read": func(s scene) string {
			s.do(1, opWrite)
			s.runFor(time.Second)
			return s.traced(func() { s.do(2, opRead) })
		},
		"read-at-a-copy-that-missed-a-write": func(s scene) string {
			for _, m := range s.machines[:2] {
				s.cut(m, s.machines[2], 90*ms, false)
			}
			s.do(1, opWrite)
			s.runFor(40 * ms)
			return s.traced(func() { s.do(3, opRead) })
		},
		"relayed-write": func(s scene) string {
			s.addServer("a") // which is given no shard
			s.runFor(time.Second)
			return s.traced(func() { s.do(4, opWrite) })
		},
		"handover": func(s scene) string {
			s.do(1, opWrite)
			trace := s.traced(func() { s.swapOut(s.machines[2]) })
			// What follows the installation is repair, in an order of its own.
			return regexp.MustCompile(`.* e4 list.*\n`).ReplaceAllString(trace, "")
		},
	}
	for name, script := range scenarios {
		t.Run(name, func(t *testing.T) {
			var got string
			play(t, func(s scene) { got = script(s) })
			path := filepath.Join("testdata", name+".trace")
			if *rewrite {
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			}
			if want, err := os.ReadFile(path); err != nil || got != string(want) {
				t.Errorf("got\n%s\nwant (%v)\n%s", got, err, want)
			}
		})
	}
}
