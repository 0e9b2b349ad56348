package conformance

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// TestABallStaysFreshOnASlowLink watches a ball beside a scene that takes seconds to arrive, and changes much faster. A relay
// takes all that the server sends. The test counts bytes, which a busy machine can't add to, and not time.
func TestABallStaysFreshOnASlowLink(t *testing.T) {
	t.Parallel()
	const sceneBytes, rounds = 1 << 20, 8
	c := startBehindProxies(t)
	direct := must(c.Servers()[0].Dial(t.Context()))(t)
	defer direct.Close()
	var link bufferedLink
	for _, s := range c.Servers() {
		link.serve(t, s.Address)
		link.serve(t, s.HTTP)
	}
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			l.prepare(t)
			room := "{" + l.name + "}/"
			d := l.start(t).connect(viaProxy(l.target("http", c.Servers()...)))
			w := d.send("watch_place", "name="+room)
			w.want("event")
			link.longest.Store(0)
			scenes := 0
			for i := range rounds {
				must(direct.Put(t.Context(), room+"scene", make([]byte, sceneBytes-i)))(t)
				must(direct.Put(t.Context(), room+"ball", fmt.Append(nil, i)))(t)
				for seen := false; !seen; {
					a := w.want("event")
					if seen = a.Get("@"+room+"ball") == hexOf(fmt.Sprint(i)); a.Has("@" + room + "scene") {
						scenes++
					}
				}
				d.do("put", "name="+room+"me", value("here"))
			}
			if queued := link.longest.Load(); queued > sceneBytes/2 || scenes >= rounds-1 {
				t.Errorf("%d bytes have queued on the link, and %d of %d balls came behind a scene", queued, scenes, rounds)
			}
		})
	}
}

// bufferedLink gives each connection 2 Mbit/s at most, behind a buffer that never fills.
type bufferedLink struct{ longest atomic.Int64 }

func (b *bufferedLink) serve(t *testing.T, address string) {
	relayDownlink(t, address, func(near io.Writer, far net.Conn) {
		var queued atomic.Int64
		packets := make(chan []byte, 1<<16)
		defer close(packets)
		go func() {
			for packet := range packets {
				time.Sleep(time.Duration(len(packet)) * time.Second / 250_000)
				queued.Add(int64(-len(packet)))
				if _, err := near.Write(packet); err != nil {
					return
				}
			}
		}()
		for {
			packet := make([]byte, 1400)
			n, err := far.Read(packet)
			if err != nil {
				return
			}
			b.longest.Store(max(b.longest.Load(), queued.Add(int64(n))))
			packets <- packet[:n]
		}
	})
}
