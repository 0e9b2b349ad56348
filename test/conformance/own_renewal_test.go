package conformance

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestAnOwnerOutlastsTheLostAnswerToARenewal loses an owner's link for 11 s, just before the answer to a renewal. The lock has
// 45 s to live, so the owner must keep the object. If it gives it up, then another must be able to take it.
func TestAnOwnerOutlastsTheLostAnswerToARenewal(t *testing.T) {
	t.Parallel()
	c := startBehindProxies(t)
	direct := must(c.Servers()[0].Dial(t.Context()))(t)
	defer direct.Close()
	var dark atomic.Bool
	for _, s := range c.Servers() {
		loseAnswers(t, s.Address, &dark)
		loseAnswers(t, s.HTTP, &dark)
	}
	for _, l := range languages {
		l.prepare(t)
	}
	var drivers []*driver
	var owns []*call
	for _, l := range languages {
		d := l.start(t)
		d.do("connect", "target="+viaProxy(l.target("http", c.Servers()...)), "timeout=5000")
		drivers = append(drivers, d)
	}
	for _, d := range drivers {
		owns = append(owns, d.send("own", "name={plaza}/"+d.language.name, "label=ada", "ttl=45000"))
	}
	lock := func(d *driver) client.Object {
		o, _ := direct.Get(t.Context(), "{plaza}/"+d.language.name+client.OwnerSuffix)
		return o
	}
	var taken []client.Version
	for i, d := range drivers {
		owns[i].want("event")
		taken = append(taken, lock(d).Version)
	}
	time.Sleep(12 * time.Second)
	dark.Store(true) // from now on requests arrive, and answers don't
	for i, d := range drivers {
		eventually(t, "the lock has been renewed", func() bool { return !bytes.Equal(lock(d).Version, taken[i]) })
	}
	time.Sleep(11 * time.Second)
	dark.Store(false)
	time.Sleep(8 * time.Second)

	for i, d := range drivers {
		put := d.send("owner_put", "id="+owns[i].id, value("3,4")).next()
		_, err := direct.Own(t.Context(), "{plaza}/"+d.language.name, "bo", time.Minute)
		held := lock(d)
		summary := fmt.Sprintf("%s: Ada's put ended %q, and Bo's Own succeeded: %t. The lock holds %q for %.0f s more", d.language.name, put.status, err == nil, held.Value, held.TTL().Seconds())
		if put.status != "ok" && err != nil {
			t.Error(summary)
		} else {
			t.Log(summary)
		}
	}
}

func TestARenewalNamesTheVersionBeforeIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, options(3))
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	defer cancel()
	db := must(client.Dial(ctx, c.Target()))(t).Space("game")
	defer db.Close()
	must(db.CreateSpace(ctx, client.SpaceInfo{Name: "game", Shards: 1, Transactions: true}))(t)
	taken, _ := tags.Parse(must(db.Put(ctx, "ball/owner", []byte("ada"), client.TTL(time.Hour)))(t))
	for _, isFirst := range []bool{true, false} {
		renewed, _ := tags.Parse(must(db.Expire(ctx, "ball/owner", time.Hour))(t))
		if (uint32(renewed.RMW) == taken.RenewalMark()) != isFirst {
			t.Errorf("the lock was taken as %v, and renewed as %v; the first renewal: %t", taken, renewed, isFirst)
		}
	}
}

// loseAnswers delays answers by 80 ms, and drops them while the link is dark.
func loseAnswers(t *testing.T, address string, dark *atomic.Bool) {
	listener := must(net.Listen("tcp", viaProxy(address)))(t)
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil || dark.Load() {
			return
		}
		go func() { io.Copy(far, near); far.Close() }()
		for answers := make([]byte, 64<<10); ; {
			n, err := far.Read(answers)
			if time.Sleep(80 * time.Millisecond); err != nil || dark.Load() {
				return
			}
			near.Write(answers[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
}
