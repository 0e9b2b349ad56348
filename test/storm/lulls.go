//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A lull is a place with one object and perhaps a log, whose last writes come among the faults.
// So no later write covers up an event that was lost.
type lull struct {
	*load
	prefix, name string
	watchers     sync.Map // the number that each was last shown
	followers    sync.Map // likewise, of an entry
}

const lulls, notShown = 40, int64(-1)

func (l *load) openLulls() {
	ends := map[*lull]time.Duration{}
	for i := range lulls {
		q := &lull{load: l, prefix: fmt.Sprintf("{lull%d}/", i), name: fmt.Sprintf("{lull%d}/x", i)}
		l.lulls, ends[q] = append(l.lulls, q), l.now()+*duration*time.Duration(i+1)/lulls
		q.listenInGo(l.natives[i%len(l.natives)])
		for _, h := range l.headsets {
			q.listenFrom(h)
		}
		go q.listenOverHTTP()
		go q.listenOverRedis("SUBSCRIBE", q.name)
		go q.listenOverRedis("PSUBSCRIBE", q.prefix+"*")
	}
	l.spawn(lulls, 400*time.Millisecond/time.Duration(l.Slower), func(r *rand.Rand, _ driver, i int) {
		q, n, ctx, value := l.lulls[i], pick(r, l.natives), context.Background(), fmt.Append(nil, l.ids.Add(1))
		switch k := r.IntN(8); {
		case l.now() > ends[q]:
		case k == 0:
			n.Delete(ctx, q.name)
		case k == 1:
			n.Put(ctx, q.name, value, client.TTL(between(r, 100, 3000)))
		case k == 2:
			n.Add(ctx, q.name, 1<<32)
		case k < 5 && l.Transactions:
			n.Append(ctx, q.name, value)
		default:
			n.Put(ctx, q.name, value)
		}
	})
}

// listener returns what notes the values that it is shown.
func listener(all *sync.Map, name string) func(value string) {
	all.Store(name, notShown)
	return func(value string) {
		n, _ := strconv.ParseInt(value, 10, 64)
		all.Store(name, n)
	}
}

func (q *lull) listenInGo(n *native) {
	object, place, log := listener(&q.watchers, n.name), listener(&q.watchers, n.name+"'s place"), listener(&q.followers, n.name)
	go func() {
		for e, err := range n.Watch(q.watching, q.name) {
			if err == nil {
				object(string(e.Value))
			}
		}
	}()
	go func() {
		place("")
		for changes := range n.WatchPlace(q.watching, q.prefix) {
			for _, c := range changes {
				place(string(c.Value))
			}
		}
	}()
	go func() {
		for gone := q.Transactions; gone; {
			log("")
			for e, err := range n.Follow(q.watching, q.name, 0) {
				log(fmt.Sprint(e.Number))
				gone = errors.Is(err, client.ErrLogGone)
			}
		}
	}()
}

func (q *lull) listenFrom(h *headset) {
	object, place, log := listener(&q.watchers, h.name), listener(&q.watchers, h.name+"'s place"), listener(&q.followers, h.name)
	h.send(func(l line) { object(l.text("value")) }, "watch", "name="+q.name)
	place("")
	h.send(func(l line) {
		if l.Has("@" + q.name) {
			place(l.text("@" + q.name))
		}
	}, "watch_place", "name="+q.prefix)
	go func() {
		for gone := q.Transactions; gone; {
			log("")
			_, ended := h.send(func(l line) { log(l.Get("number")); gone = l.status == "log_gone" }, "follow", "name="+q.name, "after=0")
			<-ended
		}
	}()
}

// stream sends a request to some server, and hands on each line of the answer. It begins again when that ends, or hear returns false.
func (q *lull) stream(port, request string, hear func(line string) bool) {
	dialer := net.Dialer{Timeout: time.Second, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3}}
	for ; q.watching.Err() == nil; time.Sleep(500 * time.Millisecond) {
		conn, err := dialer.Dial("tcp", q.anyServer().ip+port)
		if err != nil {
			continue
		} else if q.TLS {
			conn = tls.Client(conn, q.tls)
		}
		conn.SetDeadline(time.Now().Add(timeout)) // no keepalive is sent while the request is unacknowledged
		fmt.Fprint(conn, request)
		for lines := bufio.NewScanner(conn); lines.Scan() && hear(lines.Text()); {
			conn.SetDeadline(time.Time{})
		}
		conn.Close()
	}
}

func (q *lull) listenOverHTTP() {
	shown := listener(&q.watchers, "an EventSource")
	request := "GET /v1/spaces/" + q.space() + "/objects/" + q.name + " HTTP/1.0\r\nHost: localhost\r\nAccept: text/event-stream\r\n"
	if q.TLS {
		request += "Authorization: Bearer " + q.token + "\r\n"
	}
	q.stream(":7480", request+"\r\n", func(line string) bool {
		if data, is := strings.CutPrefix(line, "data:"); is {
			var o struct{ Value string }
			json.Unmarshal([]byte(data), &o)
			shown(o.Value)
		}
		return line != "event: end"
	})
}

// listenOverRedis reads the object when its subscription is confirmed, and at each notification.
func (q *lull) listenOverRedis(verb, key string) {
	shown, database := listener(&q.watchers, verb), map[bool]string{false: "0", true: "1"}[q.space() == homeSpace]
	var request []byte
	if q.TLS {
		request = encode(nil, "AUTH", q.token)
	}
	q.stream(":6380", string(encode(request, verb, "__keyspace@"+database+"__:"+key)), func(line string) bool {
		if strings.HasSuffix(line, "subscribe") || strings.HasSuffix(line, "message") {
			await(time.Hour, func() bool {
				o, err := q.natives[2].Get(context.Background(), q.name)
				shown(string(o.Value))
				return err == nil || errors.Is(err, client.ErrNotFound)
			})
		}
		return !strings.HasPrefix(line, "-")
	})
}

// check requires every watcher and follower to reach the last state.
func (q *lull) check() {
	var behind []string
	listeners := 0
	compare := func(all *sync.Map, last int64, err error) {
		for by, shown := range all.Range {
			if listeners++; shown != last || err != nil && !errors.Is(err, client.ErrNotFound) {
				behind = append(behind, fmt.Sprintf("%s has %d, and a read has %d, %v", by, shown, last, err))
			}
		}
	}
	if !await(4*timeout, func() bool {
		behind, listeners = nil, 0
		o, err := q.natives[2].Get(context.Background(), q.name)
		if compare(&q.watchers, amount(o), err); q.Transactions {
			page, err := q.natives[2].ReadLog(context.Background(), q.name, 0, 1)
			compare(&q.followers, page.Last, err)
		}
		return len(behind) == 0
	}) {
		q.broken("lull", "%s: %s", q.name, strings.Join(behind, "; "))
	}
	q.count("lull", listeners)
}
