//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// readMany adds GetMany and GetIfChanged to the load.
func (l *load) readMany() {
	l.spawn(6, 300*time.Millisecond, func(r *rand.Rand, _ driver, _ int) {
		n, start, keys := pick(r, l.natives), l.now(), []string{fmt.Sprint("mix/", r.IntN(10)), fmt.Sprint("mix/", 10+r.IntN(30))}
		if objects, err := n.GetMany(context.Background(), keys...); err == nil {
			for _, key := range keys {
				object, present := objects[key]
				l.record(l.state(n, key, get, "many", start, object, present))
				if present {
					time.Sleep(between(r, 0, 100))
					start := l.now()
					if now, changed, err := n.GetIfChanged(context.Background(), key, object.Version); err == nil || errors.Is(err, client.ErrNotFound) {
						if err == nil && !changed {
							now = object
						}
						l.record(l.state(n, key, get, "ifchanged", start, now, err == nil))
					}
					break
				}
			}
		}
	})
}

// changeExpiry checks which calls keep a time to live, on objects that have one writer.
func (l *load) changeExpiry() {
	l.spawn(8, 200*time.Millisecond, func(r *rand.Rand, _ driver, _ int) {
		key, ctx, expires, trail := fmt.Sprint("keep/", l.ids.Add(1)), context.Background(), false, ""
		for step := range 8 {
			var err error
			n, k := pick(r, l.natives), r.IntN(7)
			if step == 0 {
				k = 0
			}
			switch trail += fmt.Sprint(k); k {
			case 0:
				_, err = n.Put(ctx, key, []byte("1"), client.TTL(1000*time.Hour))
				expires = true
			case 1:
				_, err = n.Put(ctx, key, []byte("2"))
				expires = false
			case 2:
				_, err = n.Put(ctx, key, []byte("3"), client.KeepTTL())
			case 3:
				_, err = n.Add(ctx, key, 1)
			case 4:
				_, err = n.Update(ctx, key, func([]byte, bool) ([]byte, error) { return []byte("4"), nil })
			case 5:
				_, err = n.Persist(ctx, key)
				expires = false
			case 6:
				_, err = n.Expire(ctx, key, 1000*time.Hour)
				expires = true
			}
			if err != nil {
				return
			}
			if o, err := pick(r, l.natives).Get(ctx, key); errors.Is(err, client.ErrNotFound) || err == nil && o.Expires.IsZero() == expires {
				l.broken("keepttl", "%s after steps %s at %v: %+v, %v", key, trail, l.now(), o, err)
			} else if err == nil {
				l.count("keepttl", 1)
			}
		}
	})
}

// own checks that no owner writes once another, who asked later, has the object.
func (l *load) own() {
	var mu sync.Mutex
	type owner struct{ asked, got time.Duration }
	latest := map[string]owner{}
	l.spawn(6, 300*time.Millisecond, func(r *rand.Rand, _ driver, _ int) {
		key, ctx, asked := fmt.Sprint("owned/", r.IntN(2)), context.Background(), l.now()
		o, err := pick(r, l.natives).Own(ctx, key, fmt.Sprint(l.ids.Add(1)), time.Second)
		if err != nil {
			return
		}
		me := owner{asked, l.now()}
		mu.Lock()
		latest[key] = me
		mu.Unlock()
		for range 6 {
			mu.Lock()
			last := latest[key]
			mu.Unlock()
			ctx, cancel := context.WithTimeout(ctx, timeout)
			err := o.Put(ctx, fmt.Append(nil, l.ids.Add(1)))
			if cancel(); err == nil && last.asked > me.got {
				l.broken("own", "%s: owner %v wrote after owner %v", key, me, last)
			}
			l.count("own", 1)
			time.Sleep(between(r, 0, 400))
		}
		o.Release()
	})
}
