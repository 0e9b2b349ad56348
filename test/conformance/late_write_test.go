package conformance

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestALateWriteUndoesNoLaterOne holds a write up in the network until its caller has given up, and the
// same client's next write has been acknowledged. Once the first has arrived, the object must be as the second left it.
func TestALateWriteUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := startBehindProxies(t)
	direct := must(c.Servers()[0].Dial(t.Context()))(t)
	defer direct.Close()
	var network holdUp
	for _, s := range c.Servers() {
		network.proxy(t, s.Address)
		network.proxy(t, s.HTTP)
	}
	writes := [][]string{{"put", value("100")}, {"put", value("200"), "ttl=600000"}, {"put", value("300"), "keep_ttl=1"}, {"add", "delta=7"}, {"delete"}}
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			l.prepare(t)
			d := l.start(t).connect(viaProxy(l.target("http", c.Servers()...)))
			var names []string
			var late []*call
			network.hold()
			for i := range 4 * len(writes) { // the drivers can't cancel a delete
				write := writes[i/len(writes)]
				names = append(names, fmt.Sprint(l.name, i))
				late = append(late, d.send(write[0], append([]string{"name=" + names[i]}, write[1:]...)...))
			}
			for began := time.Now(); !network.holds(len(late)*80) && time.Since(began) < time.Second; { // unless the client has just moved
				time.Sleep(5 * time.Millisecond)
			}
			for _, call := range late {
				d.send("cancel", "id="+call.id)
			}
			var later []*call
			for i, name := range names {
				write := writes[i%len(writes)]
				later = append(later, d.send(write[0], append([]string{"name=" + name}, write[1:]...)...))
			}
			for _, call := range later {
				call.want("ok")
			}
			before := must(direct.GetMany(t.Context(), names...))(t)
			network.release()
			time.Sleep(time.Second)
			after := must(direct.GetMany(t.Context(), names...))(t)
			for i, name := range names {
				if !bytes.Equal(before[name].Version, after[name].Version) {
					t.Errorf("%s left %q, and then the earlier %s left %q", later[i].line, before[name].Value, late[i].line, after[name].Value)
				}
			}
		})
	}
}

// TestAnUpdateOlderThanTheRecordsIsWithdrawn requires that such an update doesn't block its name.
func TestAnUpdateOlderThanTheRecordsIsWithdrawn(t *testing.T) {
	t.Parallel()
	c := startBehindProxies(t)
	var network holdUp
	for _, s := range c.Servers() {
		network.proxy(t, s.Address)
	}
	l := languages[0]
	l.prepare(t)
	other := must(c.Servers()[0].Dial(t.Context()))(t)
	defer other.Close()
	d := l.start(t).connect(viaProxy(l.target("http", c.Servers()...)))
	network.hold()
	add := d.send("add", "name=score", "delta=1")
	eventually(t, "the add is on its way", func() bool { return network.holds(1) || len(add.lines) > 0 })
	d.do("cancel", "id="+add.id)
	for range 13 {
		time.Sleep(time.Second)
		must(other.Add(t.Context(), "score", 1))(t)
	}
	d.do("delete", "name=score")
}

// holdUp is a network that can keep back what its open connections send. New ones get through.
type holdUp struct {
	mu    sync.Mutex
	links []*heldLink
}

type heldLink struct {
	network *holdUp
	far     net.Conn
	holding bool
	held    []byte
}

func (h *holdUp) proxy(t *testing.T, address string) {
	listener := must(net.Listen("tcp", viaProxy(address)))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			link := &heldLink{network: h, far: far} // which stays open, though the client gives it up
			h.mu.Lock()
			h.links = append(h.links, link)
			h.mu.Unlock()
			go io.Copy(link, near)
			go func() { io.Copy(near, far); io.Copy(io.Discard, far); far.Close(); near.Close() }()
		}
	}()
}

func (l *heldLink) Write(b []byte) (int, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.holding {
		l.held = append(l.held, b...)
		return len(b), nil
	}
	return l.far.Write(b)
}

func (h *holdUp) each(f func(*heldLink)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, link := range h.links {
		f(link)
	}
}

func (h *holdUp) hold() { h.each(func(l *heldLink) { l.holding = true }) }

func (h *holdUp) release() {
	h.each(func(l *heldLink) { l.far.Write(l.held); l.holding, l.held = false, nil })
}

func (h *holdUp) holds(size int) bool {
	h.each(func(l *heldLink) { size -= len(l.held) })
	return size <= 0
}

// TestMergedAddsHideNoOverflow adds and takes away 5 at each limit of a counter, awaiting nothing.
func TestMergedAddsHideNoOverflow(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.RTT = cluster.ThreeRegions
	c := clustertest.Start(t, opts)
	each(t, func(t *testing.T, l *language) {
		d, name := l.start(t).connect(l.target("http", c.Servers()...)), "name="+l.name
		for limit, delta := range map[int64]int64{math.MaxInt64: 5, math.MinInt64: -5} {
			d.send("put", name, value(fmt.Sprint(limit)))
			out, back := d.send("add", name, fmt.Sprint("delta=", delta)), d.send("add", name, fmt.Sprint("delta=", -delta))
			out.want("overflow")
			back.want("ok", fmt.Sprint("total=", limit-delta))
		}
	})
}
