package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// TestScenarios plays the files in testdata, which show the protocol by example. After a deliberate
// change, run it with -rewrite and read the difference. A file begins with a cluster, and goes on with:
//
//	write|read|delete at=SERVER   a client's call on the one object
//	add at=SERVER                 an add to a counter
//	put at=SERVER for=DURATION    a put to that counter, with a time to live
//	wait for=DURATION
//	until server=SERVER role=ROLE waits for a copy's role, with _ for a space
//	cut from=(SERVERS) to=(SERVERS) for=DURATION
//	lose kind=KIND for=DURATION   loses every message of that kind
//	pause server=SERVER for=DURATION
//	join                          starts a new server
//	replace|drain|kill|stop|start|damage server=SERVER
//	erase-record server=SERVER    restarts it without its record of the shard
//	snapshot|roll-back server=SERVER   copies its disk; reboots every server, that one from the copy
//	replicas at=SERVER to=NUMBER
//	recover at=SERVER             as an operator does after a loss
//	disks                         shows the members, and the value that each has
//	roles                         shows the role of each running server's copy
//
// With the argument trace, a command shows each message and sync, and its time in milliseconds.
// With changes, it shows only how roles change. hide=PATTERN leaves lines out.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		s := &scenario{scene: scene{newWorld(1, nil)}}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) (out string) {
			if err := s.try(func() {
				switch {
				case d.HasArg("trace"):
					out = s.traced(func() { s.command(t, d) })
				case d.HasArg("changes"):
					for _, change := range roleChange.FindAllStringSubmatch(s.traced(func() { s.command(t, d) }), -1) {
						out += change[1] + ": " + change[2] + "\n"
					}
				default:
					out = s.command(t, d)
				}
			}); err != nil {
				d.Fatalf(t, "%v", err)
			}
			var hidden string
			if d.MaybeScanArgs(t, "hide", &hidden) {
				out = regexp.MustCompile(".*("+hidden+").*\n").ReplaceAllString(out, "")
			}
			return out
		})
		if err := s.try(s.checkHistory); err != nil {
			t.Error(err)
		}
	})
}

type scenario struct {
	scene
	snapshot *disk
}

func (s *scenario) command(t *testing.T, d *datadriven.TestData) string {
	servers := func(key string) (found []*machine) {
		var ids []int
		d.ScanArgs(t, key, &ids)
		return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !slices.Contains(ids, int(m.id)) })
	}
	var span time.Duration
	d.MaybeScanArgs(t, "for", &span)
	switch d.Cmd {
	case "cluster":
		s.mix = plain
		d.ScanArgs(t, "servers", &s.mix.Servers)
		d.MaybeScanArgs(t, "silence", &s.mix.Silence)
		d.MaybeScanArgs(t, "replicas", &s.mix.Replicas)
		s.counters = []*counter{s.newCounter("u0")}
		s.bootstrap()
		s.runFor(5 * time.Second)
	case "write", "read", "delete":
		c := s.call(servers("at")[0].proc, map[string]opKind{"write": opWrite, "read": opRead, "delete": opDelete}[d.Cmd], s.objects[0], 5*time.Second, nil)
		s.stepUntil(func() bool { return c.ended })
		s.runFor(50 * ms)
		if op := s.history[max(len(s.history)-1, 0)]; c.status == register.OK && d.Cmd != "delete" && op.Outcome != history.NotFound {
			return fmt.Sprint("ok, value ", op.Value)
		}
		return statusNames[c.status]
	case "add":
		c := s.newCounterCall(s.counters[0], addTo)
		s.attemptAt(servers("at")[0].proc, c, 5*time.Second)
		s.stepUntil(func() bool { return c.open == 0 })
		s.require(c.succeeded, "the add has failed")
	case "wait":
		s.runFor(span)
	case "cut":
		for _, from := range servers("from") {
			for _, to := range servers("to") {
				s.cut(from, to, span, false)
			}
		}
	case "join":
		s.addServer("a")
	case "replace":
		s.swapOut(servers("server")[0])
	case "kill":
		s.remove(servers("server")[0], "dies")
	case "stop":
		s.stop(servers("server")[0])
	case "start":
		s.start(servers("server")[0])
	case "damage":
		s.spoil(servers("server")[0])
	case "put":
		s.weights[putWithTTL]++ // so that the oracle allows for expiry
		s.renew(s.counters[0], servers("at")[0].id, span)
	case "until":
		var role string
		d.ScanArgs(t, "role", &role)
		s.awaitDone(handoverLimit, role, func() bool {
			p := servers("server")[0].proc
			return p != nil && p.node.Status().Shards() > 0 && p.node.Status().Role(0).String() == strings.ReplaceAll(role, "_", " ")
		})
	case "lose":
		var kind string
		d.ScanArgs(t, "kind", &kind)
		until := s.now + span
		s.loses = func(k *packet) bool {
			m, ok := k.Body.(reconfig.Message)
			return ok && m.Kind() == kind && s.now < until
		}
	case "pause":
		servers("server")[0].proc.pause(span)
	case "drain":
		s.drain(servers("server")[0])
	case "erase-record":
		s.restartWithAmnesia(servers("server")[0], 0, 0)
	case "snapshot":
		s.snapshot = servers("server")[0].disk.clone()
	case "roll-back":
		s.goBackUnnoticed(servers("server")[0], s.snapshot)
	case "replicas":
		var replicas int
		d.ScanArgs(t, "to", &replicas)
		s.askReplicas(servers("at")[0].proc, replicas)
	case "recover":
		s.recoverFromEverything(servers("at")[0].proc)
	case "roles":
		return s.describeRoles()
	case "disks":
		return s.describeDisks()
	default:
		d.Fatalf(t, "unknown command %q", d.Cmd)
	}
	return ""
}

func (s scene) describeRoles() (out string) {
	for _, p := range s.running() {
		out += fmt.Sprintf("s%d: %v\n", p.id, p.node.Status().Role(0))
	}
	return out
}

func (s scene) describeDisks() (out string) {
	for _, id := range s.installed().Members {
		disk, value := s.disks[id], "nothing"
		switch v := disk.read(s.objects[0]); {
		case disk.lost:
			value = "gone"
		case v.Value.Damaged:
			value = "damaged"
		case v.Value.Data != nil:
			value = "value " + string(v.Value.Data)
		}
		out += fmt.Sprintf("s%d: %s\n", id, value)
	}
	return out
}

var (
	chatter    = regexp.MustCompile(`gossip|probe |hears of|bootstrap|synced ledger|synced time bound$`)
	roleChange = regexp.MustCompile(`(s\d+) role: (.*)`)
	tagText    = regexp.MustCompile(`\d+\.\d+/\w+\.\d+`)
	clutter    = regexp.MustCompile(`shard 0:? |\+\d{6,}| "[ku]0"| carrier| (round|id|flags)=\w+| range=\{.*\}|/\w+| ledger| value=\B| deleted=false|, knowing.*`)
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
		if chatter.MatchString(text) {
			continue
		}
		if out.Len() == 0 {
			first = at
		}
		fmt.Fprintf(&out, "%4d %s\n", (at - first).Milliseconds(), clutter.ReplaceAllString(tagText.ReplaceAllStringFunc(text, name), ""))
	}
	return out.String()
}
