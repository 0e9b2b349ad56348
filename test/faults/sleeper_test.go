package faults

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
)

// What catching up may take, however many reconfigurations were missed.
const (
	maxAttemptsOnRetired = 2
	maxClientRounds      = 4 // the known servers, the stable name, the best server, and one to spare
	maxViewsEntered      = 4 // two from messages sent as it fell asleep, the newest, and one to spare
)

// A server and many clients sleep while every server that they knew is retired.
// Of those servers' addresses, one goes to a successor, one to another cluster,
// and the rest to nobody.
func TestSleepersCatchUpInOneJump(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1, RTT: nearRegions, Flags: []string{"--log-level", "debug"}})
	sleeper := c.Servers()[0]
	c.add("b")
	c.settle()
	known := c.Servers()[1:]
	l := startLoad(t, c.Target(), everyday())
	own, atSleeper := span(firstOwn, 32), c.pinned(sleeper)
	l.insist(atSleeper, history.Put, own...)
	crowd := newCrowd(t, c.Target(), sized(60, 3000))

	config := func(at *cluster.Server) int { return int(c.inspect(at, l.name(hotObject)).Config) }
	first, viewsBefore := config(sleeper), c.metric(sleeper, "theseus_views_entered_total")
	crowd.sleep()
	freeze(sleeper)
	logBefore := len(readLog(t, sleeper))
	c.add("a")
	c.settle()
	for known[2].Running() || config(c.Servers()[1])-first <= sized(5, 50) {
		old := c.Servers()[1]
		c.add(old.Region)
		c.retire(old)
	}
	_, err := c.AddSpec(bounded(t), cluster.Spec{Region: "b", Ports: known[0].Ports()})
	must(t, err)
	occupy(t, known[1].Ports())
	c.settle()
	awake := c.Servers()[1]
	newest := config(awake)
	l.insist(c.pinned(awake), history.Put, own...)

	sleeper.Resume()
	woke := time.Now()
	crowd.wake()
	var reading sync.WaitGroup
	for i, db := range crowd.clients {
		reading.Go(func() {
			if l.do(db, history.Get, own[i%len(own)]) != nil && *full {
				t.Error("a client that woke failed its first read")
			}
		})
	}
	l.insist(atSleeper, history.Get, own...)
	t.Logf("after %d reconfigurations, the server answered in %v", newest-first, time.Since(woke).Round(time.Millisecond))
	views := int(c.metric(sleeper, "theseus_views_entered_total") - viewsBefore)
	reading.Wait()
	t.Logf("and %d clients in %v", len(crowd.clients), time.Since(woke).Round(time.Millisecond))
	for _, db := range crowd.clients {
		l.insist(db, history.Get, own[0])
	}
	since := 2 * (config(awake) - newest) // before the waits, in which it could only grow
	retired := []string{known[1].Address, known[2].Address}
	attemptsOn := func(address string) int {
		return strings.Count(readLog(t, sleeper)[logBefore:], "msg=dialling server="+sleeper.ID()+" address="+address+"\n")
	}
	eventually(t, "a first attempt on each retired server, which comes at random", func() error {
		if i := slices.IndexFunc(retired, func(address string) bool { return attemptsOn(address) == 0 }); i >= 0 {
			return fmt.Errorf("none on %s", retired[i])
		}
		return nil
	})
	time.Sleep(sized(3*time.Second, 20*time.Second)) // for any further attempts

	crowd.judge(retired)
	t.Logf("the server entered %d views", views)
	if views > maxViewsEntered+since {
		t.Errorf("that is more than %d", maxViewsEntered+since)
	}
	for _, address := range retired {
		n := attemptsOn(address)
		t.Logf("the server made %d attempts on %s", n, address)
		if n > maxAttemptsOnRetired {
			t.Errorf("it should have made at most %d", maxAttemptsOnRetired)
		}
	}
	c.settle()
	l.finish()
}

// occupy moves a server of another cluster to some ports.
func occupy(t *testing.T, ports cluster.Ports) {
	foreign := start(t, cluster.Options{Shards: 1})
	before := foreign.Servers()[0]
	before.Kill()
	after, err := foreign.Prepare(cluster.Spec{Region: before.Region, Ports: ports})
	must(t, err)
	if after.Ports().Native != ports.Native {
		t.Fatalf("something else has taken port %d", ports.Native)
	}
	after.DataDir = before.DataDir
	foreign.boot(after)
}

func readLog(t *testing.T, s *cluster.Server) string {
	log, err := os.ReadFile(s.Log)
	must(t, err)
	return string(log)
}

// crowd is idle clients that can be put to sleep: they then learn nothing.
type crowd struct {
	t       *testing.T
	clients []*client.Client
	before  []client.Stats
	night   sync.RWMutex
	wake    func()
}

func newCrowd(t *testing.T, target string, size int) *crowd {
	c := &crowd{t: t}
	dialer := client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return drowsyConn{conn, &c.night}, err
	})
	for i := range size {
		c.clients = append(c.clients, dial(t, target, client.WithRegion(string(rune('b'+i%2))), dialer))
	}
	return c
}

func (c *crowd) sleep() {
	c.night.Lock()
	c.wake = sync.OnceFunc(c.night.Unlock)
	c.t.Cleanup(c.wake)
	for _, db := range c.clients {
		c.before = append(c.before, db.Stats())
	}
}

// judge counts what the clients did on waking. A stampede would show as clients
// that try again and again, or that all end up on one server.
func (c *crowd) judge(retired []string) {
	var rounds, attempts, dials int
	on := map[string]int{}
	for i, db := range c.clients {
		now, before := db.Stats(), c.before[i]
		rounds, dials = max(rounds, now.Rounds-before.Rounds), dials+now.Dials-before.Dials
		for _, address := range retired {
			attempts = max(attempts, now.Attempts[address]-before.Attempts[address])
		}
		on[now.Server.Address]++
	}
	report := fmt.Sprintf("a client took at most %d rounds and %d attempts on a retired server, and %.1f dials on average; they are on %v",
		rounds, attempts, float64(dials)/float64(len(c.clients)), on)
	// On a starved machine, attempts on live servers time out and add rounds.
	if attempts > maxAttemptsOnRetired || len(on) < 2 || *full && (rounds > maxClientRounds || dials > 8*len(c.clients)) {
		c.t.Error(report)
	} else {
		c.t.Log(report)
	}
}

type drowsyConn struct {
	net.Conn
	night *sync.RWMutex
}

func (c drowsyConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.night.RLock()
	defer c.night.RUnlock()
	return n, err
}
