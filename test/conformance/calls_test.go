package conformance

import (
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/lab/recording"
	"github.com/theseus-mem/theseus/internal/lab/testutil"
)

func options(servers int) cluster.Options {
	return cluster.Options{Servers: servers, Shards: 16, Cores: 2}
}

func TestCalls(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, options(6))
	each(t, func(t *testing.T, l *language) {
		target := l.target("http", c.Servers()[0])
		d := l.start(t).connect(target, "region=b")
		if region := c.ByID(d.do("server").Get("id")).Region; region != "b" {
			t.Errorf("a client of region b is in region %s", region)
		}
		everyCall(t, d)
		t.Run("bad target", func(t *testing.T) {
			d := l.start(t)
			for _, target := range []string{"", "ftp://localhost:1", "no/such:thing:"} {
				d.send("connect", "target="+target, "timeout=5000").want("invalid")
			}
		})
		t.Run("unknown region", func(t *testing.T) {
			l.start(t).connect(target, "region=atlantis").warnings.says("warning", `region "atlantis" has no live server`)
		})
		t.Run("following a place", func(t *testing.T) { following(l.start(t).connect(target, "region=b"), c) })
	})
}

func everyCall(t *testing.T, d *driver) {
	for name, test := range map[string]func(d *driver, name string){
		"values": values, "conditions": conditions, "counters": counters, "expiry": expiry,
		"update": update, "watch": watch, "place": place, "bad input": badInput,
	} {
		t.Run(name, func(sub *testing.T) {
			d.t = sub
			test(d, "name={"+d.language.name+" "+name+"}/é")
		})
	}
	d.t = t
}

// TestTheBallExample builds the guide's C# program as the guide does, and kicks twice.
func TestTheBallExample(t *testing.T) {
	t.Parallel()
	mono, mcs, program := testutil.Program(t, "mono"), testutil.Program(t, "mcs"), t.TempDir()+"/ball.exe"
	check(t, run("../..", mcs, "-out:"+program, "-r:System.Numerics", "-recurse:sdk/csharp/Runtime/*.cs", "examples/ball/Ball.cs"))
	cmd := exec.Command(mono, program, clustertest.Start(t, options(3)).Target())
	cmd.Stdin = strings.NewReader("\n\n")
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "You kicked it to 2") {
		t.Errorf("%v\n%s", err, out)
	}
}

func values(d *driver, name string) {
	d.send("get", name).want("ok", "-value")
	last := ""
	for _, text := range []string{"plain", "", "\x00\xff\x80", string(recording.Noise[:client.MaxValue])} {
		version := d.do("put", name, value(text)).Get("version")
		d.send("get", name).want("ok", value(text), "version="+version, "-ttl")
		if version <= last {
			d.t.Errorf("version %s came after %s", version, last)
		}
		last = version
	}
	d.do("delete", name)
	d.do("delete", name)
	d.send("get", name).want("ok", "-value")
	longest := name + strings.Repeat("x", client.MaxName+len("name=")-len(name))
	d.do("put", longest, value("long"))
	d.send("get", longest).want("ok", value("long"))
}

func conditions(d *driver, name string) {
	d.send("put", name, value("no"), "if=present").want("condition_failed", "-value")
	first := d.do("put", name, value(""), "if=absent").Get("version")
	d.send("put", name, value("no"), "if=absent").want("condition_failed", value(""), "version="+first)
	second := d.do("put", name, value("second"), "if_version="+first).Get("version")
	d.send("put", name, value("no"), "if_version="+first).want("condition_failed", value("second"), "version="+second)
	d.send("delete", name, "if_version="+first).want("condition_failed", value("second"))
	d.do("delete", name, "if_version="+second)
	d.send("put", name, value("no"), "if_version="+second).want("condition_failed", "-value")
}

func counters(d *driver, name string) {
	d.send("add", name, "delta=-5").want("ok", "total=-5")
	d.send("add", name, fmt.Sprint("delta=", math.MaxInt64)).want("ok", fmt.Sprint("total=", math.MaxInt64-5))
	d.send("add", name, "delta=6").want("overflow")
	d.send("add", name, fmt.Sprint("delta=", math.MinInt64)).want("ok", "total=-6")
	d.do("put", name, value("ball"))
	d.send("add", name, "delta=1").want("not_a_number")
	d.send("get", name).want("ok", value("ball"))
}

func expiry(d *driver, name string) {
	hasAnHour := func() {
		if left, _ := strconv.Atoi(d.do("get", name).Get("ttl")); left < 3500e3 || left > 3601e3 {
			d.t.Fatalf("%d ms are left of an hour", left)
		}
	}
	d.send("expire", name, "ttl=1000").want("condition_failed", "-value")
	d.do("put", name, value("1"), "ttl=3600000")
	hasAnHour()
	d.do("put", name, value("2"), "keep_ttl=1")
	d.do("add", name, "delta=1")
	d.do("append", name, value("0"))
	hasAnHour()
	version := d.do("expire", name).Get("version")
	d.send("get", name).want("ok", value("30"), "-ttl")
	d.do("expire", name, "ttl=50", "if_version="+version)
	eventually(d.t, "the object expires", func() bool { return !d.do("get", name).Has("value") })
}

func update(d *driver, name string) {
	var calls []*call
	for _, letter := range "abcdefgh" {
		calls = append(calls, d.send("append", name, value(string(letter))))
	}
	for _, c := range calls {
		c.want("ok", "-ttl")
	}
	got := must(hex.DecodeString(d.do("get", name).Get("value")))(d.t)
	if slices.Sort(got); string(got) != "abcdefgh" {
		d.t.Errorf("eight appends of a to h left %s", got)
	}

	// Each result has the expiry that its update has set or kept, even if they share a write.
	for _, options := range [][]string{{"ttl=3600000"}, nil} {
		calls = nil
		for range 4 {
			calls = append(calls, d.send("append", append([]string{name, value("i")}, options...)...))
		}
		for _, c := range calls {
			if left, _ := strconv.Atoi(c.want("ok").Get("ttl")); left < 3500e3 || left > 3601e3 {
				d.t.Errorf("after an update with %v, %d ms are left of an hour", options, left)
			}
		}
	}
}

func watch(d *driver, name string) {
	w := d.send("watch", name)
	w.want("event", "-value")
	version := d.do("put", name, value("one")).Get("version")
	w.want("event", value("one"), "version="+version)
	d.do("put", name, value(""))
	w.want("event", value(""))
	d.do("delete", name)
	w.want("event", "-value")
	d.do("cancel", "id="+w.id)
	w.want("ok")
}

func place(d *driver, prefix string) {
	key := "@" + strings.TrimPrefix(prefix, "name=")
	if empty := d.do("get_place", prefix); len(empty.Values) > 0 {
		d.t.Errorf("an empty place has %v", empty)
	}
	w := d.send("watch_place", prefix)
	w.want("event")
	d.do("put", prefix+"ball", value("1"))
	w.want("event", key+"ball="+hexOf("1"))
	d.do("delete", prefix+"ball")
	w.want("event", key+"ball=-")
	d.do("cancel", "id="+w.id)
	w.want("ok")

	want := map[string][]string{} // too much for one frame
	for i := range 3 {
		text := string(recording.Noise[i:][:400<<10])
		d.do("put", fmt.Sprint(prefix, i), value(text))
		want[fmt.Sprint(key, i)] = []string{hexOf(text)}
	}
	if got := d.do("get_place", prefix); !maps.EqualFunc(got.Values, want, slices.Equal) {
		d.t.Errorf("a large place has %v", slices.Collect(maps.Keys(got.Values)))
	}
}

func badInput(d *driver, name string) {
	version := d.do("put", name, value("1")).Get("version")
	for _, bad := range [][]string{
		{"get", "name="},
		{"watch", "name="},
		{"put", "name=" + strings.Repeat("é", client.MaxName/2+1), value("2")},
		{"put", name, value(strings.Repeat("x", client.MaxValue+1))},
		{"put", name, value("2"), "if_version="},
		{"delete", name, "if_version="},
		{"put", name, value("2"), "ttl=0"},
		{"put", name, value("2"), "ttl=1000", "keep_ttl=1"},
		{"add", name, "delta=1", "ttl=-1"},
		{"expire", name, "ttl=0"},
		{"get_place", "name=plaza/"},
		{"watch_place", "name={}/"},
	} {
		if a := d.send(bad[0], bad[1:]...).want("invalid"); len(a.Get("message")) < 10 {
			d.t.Errorf("%.80s: the error explains nothing: %v", bad, a)
		}
	}
	d.send("get", name).want("ok", value("1"), "version="+version, "-ttl")
}

// following uses a place that the client's server doesn't hold, until the client has moved to the one that does.
func following(d *driver, c *cluster.Cluster) {
	admin := must(client.Dial(d.t.Context(), c.Target()))(d.t)
	defer admin.Close()
	first := d.do("server").Get("id")
	for i := range 100 {
		name := fmt.Sprintf("{walk %d}/ball", i)
		copies := must(admin.Space(d.space).Inspect(d.t.Context(), name))(d.t).Copies
		holds := func(id string) bool {
			return slices.ContainsFunc(copies, func(held client.Copy) bool { return held.ID == id })
		}
		if !holds(first) {
			eventually(d.t, "the client is at the place's holder", func() bool {
				d.do("get", "name="+name)
				return holds(d.do("server").Get("id"))
			})
			return
		}
	}
	d.t.Fatal("one server holds every place")
}
