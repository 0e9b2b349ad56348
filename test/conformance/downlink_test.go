package conformance

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"
)

// thinLinkRate is that of the thin link in journal/order-of-calls.md, in bytes a second.
const thinLinkRate = 40_000

// TestAPlaceArrivesOverASlowDownlink watches a place of 512 KB, which takes 13 s to arrive. The cluster is healthy, and the link loses nothing.
func TestAPlaceArrivesOverASlowDownlink(t *testing.T) {
	t.Parallel()
	c := startBehindProxies(t)
	direct := must(c.Servers()[0].Dial(t.Context()))(t)
	defer direct.Close()
	for i := range 32 {
		must(direct.Put(t.Context(), fmt.Sprint("{plaza}/", i), make([]byte, 16<<10)))(t)
	}
	for _, s := range c.Servers() {
		throttleDownlink(t, s.Address)
		throttleDownlink(t, s.HTTP)
	}
	for _, l := range languages {
		l.prepare(t)
	}
	var drivers []*driver
	var watches []*call
	for _, l := range languages {
		drivers = append(drivers, l.start(t).connect(viaProxy(l.target("http", c.Servers()...))))
	}
	began := time.Now()
	for _, d := range drivers {
		watches = append(watches, d.send("watch_place", "name={plaza}/"))
	}
	for i, d := range drivers {
		a, report := watches[i].next(), t.Logf
		if a.status != "event" {
			report = t.Errorf
		}
		report("%s: %s, with %d objects, after %.0f s and %d lost connections", d.language.name, a.status, len(a.Values), a.at.Sub(began).Seconds(), len(d.connection.lines)/2)
	}
}

// throttleDownlink gives each connection the whole rate.
func throttleDownlink(t *testing.T, address string) {
	relayDownlink(t, address, func(near io.Writer, far net.Conn) {
		for packet := make([]byte, 1400); ; {
			n, err := far.Read(packet)
			time.Sleep(time.Duration(n) * time.Second / thinLinkRate)
			if _, failed := near.Write(packet[:n]); err != nil || failed != nil {
				return
			}
		}
	})
}

// relayDownlink is a proxy in which pass carries what the server sends.
func relayDownlink(t *testing.T, address string, pass func(near io.Writer, far net.Conn)) {
	listener := must(net.Listen("tcp", viaProxy(address)))(t)
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { io.Copy(far, near); far.Close() }()
		pass(near, far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
}
