package security

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// shortLife is ample for connecting on a busy machine.
const shortLife = 5 * time.Second

func renew(token string) *pb.Request {
	return &pb.Request{Op: pb.Op_OP_AUTH, Hello: &pb.Hello{Token: token}}
}

func expiry(s site) {
	const name = "expiry/1"
	s.put(name, "before")
	ends := time.Now().Add(shortLife).Truncate(time.Second)
	token := s.token(auth.Grant{Read: under(name), Write: under(name), Expires: ends})
	late := s.frames(s.native()).expect(hello(token), ok)
	connections := map[string]*frames{
		"idle":            s.frames(s.native()).expect(hello(token), ok),
		"watching":        s.frames(s.native()).expect(hello(token), ok).expect(request(watch, name), ok),
		"watching by web": s.frames(s.webSocket()).expect(hello(token), ok).expect(request(watch, name), ok),
		"writing":         late,
	}
	idleRedis, renewedRedis := s.redis(), s.redis()
	replies := idleRedis.do("AUTH "+token) + renewedRedis.do("AUTH "+token) + renewedRedis.do("AUTH "+s.token(auth.Grant{Read: under(name)}))
	next, stop := iter.Pull2(s.dial(client.WithToken(token)).Watch(bounded(s.t), name))
	defer stop()
	if _, err, _ := next(); err != nil || strings.Count(replies, "+OK") != 3 {
		s.t.Fatal(err, replies)
	}

	time.Sleep(time.Until(ends))
	late.send(request(put, name))
	s.put(name, "after")
	for kind, c := range connections {
		if res := c.next(); !res.Goodbye || res.Code != unauthenticated {
			s.t.Errorf("the %s connection was sent %v", kind, res)
		}
		if rest, _ := io.ReadAll(c); len(rest) > 0 {
			s.t.Errorf("the %s connection was sent %q after its goodbye", kind, rest)
		}
	}
	if event, err, _ := next(); !errors.Is(err, client.ErrUnauthenticated) {
		s.t.Errorf("the client's watch got %q, %v", event.Value, err)
	}
	if rest, err := io.ReadAll(idleRedis); len(rest) > 0 || err != nil {
		s.t.Errorf("the Redis connection was not closed: %q, %v", rest, err)
	}
	if reply := renewedRedis.do("GET " + name); reply != "$5\r\n" || s.value(name) != "after" {
		s.t.Errorf("the renewed Redis connection got %q, and the object holds %q", reply, s.value(name))
	}
}

// renewal outlives two tokens on one connection. A client also gives up a connection on which a ping has had no
// answer, which happens on a busy machine. Only such a silence, under a token that is still good, excuses a new connection, and that must then last as long.
func renewal(s site) {
	const name, leastPingWait = "renewal/1", 200 * time.Millisecond
	var expires atomic.Int64 // of the newest token, in Unix seconds
	var down atomic.Bool     // for each connection's first renewal
	db := s.dial(client.WithTokenSource(func(context.Context) (string, error) {
		if down.Swap(false) {
			return "", errors.New("the token service is down")
		}
		ends := time.Now().Add(2 * shortLife)
		expires.Store(ends.Unix())
		return s.token(auth.Grant{Read: under(name), Write: under(name), Expires: ends}), nil
	}))
	next, stop := iter.Pull2(db.Watch(bounded(s.t), name))
	defer stop()
	next()
	down.Store(true)
	ctx, dials, slowRound := bounded(s.t), db.Stats().Dials, -2
	for i, connected := 0, time.Now(); time.Since(connected) < 2*shortLife+auth.ReviewEvery; i++ {
		sent, left := time.Now(), time.Until(time.Unix(expires.Load(), 0))
		must(db.Put(ctx, name, fmt.Append(nil, i)))(s.t)
		if event, err, _ := next(); string(event.Value) != fmt.Sprint(i) {
			s.t.Fatalf("event %d was %q, %v", i, event.Value, err)
		}
		if time.Since(sent) >= leastPingWait && left > leastPingWait {
			slowRound = i
		}
		if stats := db.Stats(); stats.Dials != dials {
			if i > slowRound+1 { // the answer may have come just as the client gave up
				s.t.Fatalf("the connection didn't last: %+v", stats)
			}
			dials, connected = stats.Dials, time.Now()
			down.Store(true)
		}
	}
}

func narrowing(s site) {
	const name = "narrowing/1"
	s.put(name, "before")
	c := s.frames(s.native()).expect(hello(s.token(auth.Grant{Read: under(name)})), ok).expect(request(watch, name), ok)
	for _, token := range s.badTokens() {
		c.expect(renew(token), unauthenticated)
	}
	c.expect(renew(s.token(auth.Grant{Subject: "someone else", Admin: true})), denied).expect(request(put, name), denied)
	c.expect(renew(s.token(auth.Grant{Read: under("elsewhere")})), ok)
	s.put(name, "after")
	if res := c.next(); res.Code != denied || len(res.Value)+len(res.Version) > 0 {
		s.t.Errorf("the watch was sent %v", res)
	}
	// The watch that the server ended no longer counts against the limit.
	c.expect(renew(s.token(auth.Grant{Read: under(name), Limits: auth.Limits{Watches: 1}})), ok).expect(request(watch, name), ok)
}

// limits must hold for a subject, whichever tokens, connections and frontends it uses.
func limits(s site) {
	const name, large = "limits/small", "limits/large"
	s.put(name, "x")
	s.put(large, strings.Repeat("x", 30_000))
	as := func(subject string, l auth.Limits) string {
		return s.token(auth.Grant{Subject: subject, Read: under("limits/"), Limits: l})
	}

	few := as("few", auth.Limits{Connections: 2, Watches: 1})
	first := s.frames(s.native()).expect(hello(few), ok).expect(request(watch, name), ok)
	second := s.frames(s.webSocket()).expect(hello(few), ok).expect(request(watch, name), limited)
	s.frames(s.native()).expect(hello(few), limited)
	if reply := s.redis().do("AUTH " + few); !strings.HasPrefix(reply, "-UNAVAILABLE") {
		s.t.Errorf("a third connection, to the Redis frontend: %s", reply)
	}
	first.Close()
	eventually(s.t, "the connection's place is free", func() bool { return s.redis().do("AUTH "+few) == "+OK\r\n" })
	second.expect(request(watch, name), ok)

	// One large read puts this subject in debt for hours.
	slow := as("slow", auth.Limits{BytesPerSecond: 1})
	s.frames(s.native()).expect(hello(slow), ok).expect(request(get, large), ok)
	small := as("small", auth.Limits{Bytes: 20_000})
	for _, d := range s.drivers() {
		got := []pb.Code{d.try(slow, get, name), d.try(small, get, large), d.try(small, get, name)}
		if got[0] != limited || got[1] != limited || got[2] != ok {
			s.t.Errorf("%s: got %v for a client in debt, a value too large to hold, and a small one", d.name, got)
		}
	}

	watcher := s.frames(s.native()).expect(hello(as("watcher", auth.Limits{BytesPerSecond: 1})), ok).expect(request(watch, large), ok)
	s.put(large, "changed")
	if res := watcher.next(); res.Code != limited {
		s.t.Errorf("a watch in debt was sent %v", res)
	}
}
