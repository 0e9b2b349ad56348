package conformance

import (
	"fmt"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// TestOwnership has Ada own a ball, stand still beyond her lock's time, and write it when Bo has it.
func TestOwnership(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, options(3))
	each(t, func(t *testing.T, l *language) {
		target, name := l.target("http", c.Servers()...), "name={plaza}/"+l.name
		ada, bo := l.start(t).connect(target), l.start(t).connect(target)
		hers := ada.send("own", name, "label=ada", "ttl=3000")
		hers.want("event", value(""))
		var puts []*call
		for frame := range 30 {
			puts = append(puts, ada.send("owner_put", "id="+hers.id, value(fmt.Sprint(frame))))
		}
		for _, put := range puts {
			put.want("ok")
		}
		time.Sleep(3500 * time.Millisecond) // which takes renewals
		bo.send("own", name, "label=bo", "ttl=60000").want("condition_failed", value("ada"))

		check(t, ada.process.Signal(syscall.SIGSTOP))
		must(syscall.Wait4(ada.process.Pid, nil, syscall.WUNTRACED, nil))(t) // the signal takes a moment to stop every thread
		late := ada.send("owner_put", "id="+hers.id, value("late"))
		var his *call
		var taken answer
		eventually(t, "Bo has the ball", func() bool {
			his = bo.send("own", name, "label=bo", "ttl=60000")
			taken = his.next()
			return taken.status == "event"
		})
		check(t, ada.process.Signal(syscall.SIGCONT))
		defer ada.explainFailure()
		if a := late.next(); a.status == "ok" || a.status == "no answer" || taken.Get("value") != hexOf("29") {
			t.Errorf("Bo took the ball with %v, and Ada's late write ended with %v", taken, a)
		}
		hers.want("ok")
		bo.send("get", name).want("ok", value("29"))

		last := bo.send("owner_put", "id="+his.id, value("bo's"))
		bo.do("release", "id="+his.id)
		last.want("ok")
		his.want("ok")
		ada.send("own", name, "label=ada", "ttl=60000").want("event", value("bo's"))
	})
}

// TestHeadset checks what only the C# client promises.
func TestHeadset(t *testing.T) {
	t.Parallel()
	l := languages[2]
	l.prepare(t)
	garbageIsUnder := func(limit int, opts cluster.Options) *driver {
		c := clustertest.Start(t, opts)
		var login []string
		if opts.Secure {
			login = []string{"ca_file=" + filepath.Join(c.Credentials(), credentials.CAFile), "token_file=" + filepath.Join(c.Credentials(), credentials.AdminTokenFile)}
		}
		d := l.start(t, "MONO_GC_PARAMS=nursery-size=32m").connect(l.target("http", c.Servers()...), login...)
		made := d.do("garbage", "name={plaza}/visitors/ada")
		t.Log(made)
		for _, call := range []string{"put", "get", "stream"} {
			if bytes := must(strconv.Atoi(made.Get(call)))(t); bytes <= 0 || bytes >= limit {
				t.Errorf("a %s makes %d bytes of garbage beyond its value", call, bytes)
			}
		}
		return d
	}
	secure := options(3)
	secure.Secure = true
	garbageIsUnder(3<<10, secure) // Mono's SslStream makes 1.6 KB
	d := garbageIsUnder(1<<10, options(3))

	for _, verb := range []string{"watch", "watch_place"} {
		w := d.send(verb, "name={"+verb+"}", "throw=1")
		w.want("event")
		d.warnings.says("warning", "the game's own bug")
		d.do("put", "name={"+verb+"}", value("1"))
		w.want("event")
		d.warnings.says("warning", "the game's own bug")
	}
}
