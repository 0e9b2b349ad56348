package outside

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// mirror is what a watcher of a place has been shown.
type mirror struct {
	prefix  string
	showing sync.Mutex
	values  map[string]int64
}

// watchPlaces adds clients that read and watch whole places.
func (l *load) watchPlaces() {
	for i := range places {
		c := l.connect(i)
		lasting, done := &mirror{prefix: l.place(i), values: map[string]int64{}}, make(chan struct{})
		l.mirrors = append(l.mirrors, lasting)
		l.t.Cleanup(func() { <-done })
		go func() {
			defer close(done)
			l.watchPlace(l.t.Context(), c, lasting)
		}()
		l.every(200*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(l.running, rand.N(2*time.Second))
			defer cancel()
			l.watchPlace(ctx, anyOf(l.natives), &mirror{prefix: l.place(i), values: map[string]int64{}})
		})
		l.every(200*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(l.running, time.Second)
			defer cancel()
			l.stream(ctx, l.sample(i)[0])
		})
		l.every(100*time.Millisecond, func() { l.getPlace(anyOf(l.natives), i) })
	}
}

// sample names the objects of a place that are being written, and one older one.
func (l *load) sample(place int) (names []string) {
	latest := l.turns[place].Load() / opsPerRoom
	for _, n := range []int64{latest, max(latest-1, 0), rand.Int64N(latest + 1)} {
		names = append(names, fmt.Sprint(l.place(place), n))
	}
	return names
}

// getPlace records a read of each sampled name, whether or not the answer has it.
func (l *load) getPlace(c *client.Client, place int) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	start := l.now()
	found, err := c.GetPlace(ctx, l.place(place))
	end := l.now()
	if err != nil {
		if !errors.Is(err, client.ErrUnavailable) {
			l.t.Errorf("undocumented answer to a read of a place: %v", err)
		}
		return
	}
	names := listing{prefix: l.place(place), start: start, end: end, names: map[string]int{}}
	for name := range found {
		names.names[name]++
	}
	l.addListing(names)
	for _, name := range l.sample(place) {
		o := op{name: name, kind: get, outcome: ok, start: start, end: end, driver: "place"}
		if object, exists := found[name]; exists {
			o.value, o.version = decode(name, object.Value), string(object.Version)
		}
		l.add(o)
	}
}

// watchPlace records each change as a read that began with the watch, and the first state as a listing too.
func (l *load) watchPlace(ctx context.Context, c *client.Client, m *mirror) {
	id, since, first := l.numbers.Add(1), l.now(), true
	for changes, err := range c.WatchPlace(ctx, m.prefix) {
		if err != nil {
			if ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
				l.t.Errorf("the watch of %s didn't ride out a fault: %v", m.prefix, err)
			}
			return
		}
		state := listing{prefix: m.prefix, start: since, end: l.now(), names: map[string]int{}}
		m.showing.Lock()
		for _, change := range changes {
			o := op{name: change.Name, kind: event, version: string(change.Version), outcome: ok, start: since, end: l.now(), driver: "place watch", watch: id}
			if !strings.HasPrefix(o.name, m.prefix) {
				l.t.Errorf("the watch of %s shows %s", m.prefix, o.name)
			}
			if delete(m.values, o.name); !change.Absent {
				o.value = decode(o.name, change.Value)
				m.values[o.name] = o.value
				state.names[o.name]++
			}
			l.add(o)
		}
		m.showing.Unlock()
		if first {
			first = false
			l.addListing(state)
		}
	}
}

// checkMirrors requires each lasting watch of a place to end on what plain reads find.
func (l *load) checkMirrors(ctx context.Context) {
	c := anyOf(l.natives)
	for i, m := range l.mirrors {
		var shown, read map[string]int64
		agree := func() bool {
			read = map[string]int64{}
			var readers sync.WaitGroup
			for n := range l.turns[i].Load()/opsPerRoom + 1 {
				readers.Go(func() {
					var o op
					d := &nativeDriver{Client: c} // it remembers its last read, so it can't be shared
					if !until(ctx, func() bool { o = l.do(d, get, fmt.Sprint(m.prefix, n)); return o.outcome == ok }) {
						l.t.Errorf("%s can't be read", o.name)
					}
					m.showing.Lock()
					defer m.showing.Unlock()
					if o.outcome == ok && o.value != absent {
						read[o.name] = o.value
					}
				})
			}
			readers.Wait()
			m.showing.Lock()
			defer m.showing.Unlock()
			shown = maps.Clone(m.values)
			return maps.Equal(shown, read)
		}
		if !until(ctx, agree) {
			l.t.Errorf("the watch of %s has stopped at %v, and reads find %v", m.prefix, shown, read)
		}
	}
}

// stream watches an object over HTTP as server-sent events, until ctx ends or the server goes.
func (l *load) stream(ctx context.Context, name string) {
	target := url.URL{Scheme: "http", Host: anyOf(l.http()), Path: "/v1/objects/" + name}
	header := http.Header{"Accept": {"text/event-stream"}}
	if l.tls != nil {
		target.Scheme, header["Authorization"] = "https", []string{"Bearer " + l.token()}
	}
	id, since := l.numbers.Add(1), l.now()
	resp, err := l.web.Do((&http.Request{Method: http.MethodGet, URL: &target, Header: header}).WithContext(ctx))
	if err != nil {
		return
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusServiceUnavailable {
		l.t.Errorf("undocumented answer to a stream of %s: %s", name, resp.Status)
	}
	for lines := bufio.NewReader(resp.Body); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil || bytes.HasPrefix(line, []byte("event: end")) {
			return
		}
		data, isData := bytes.CutPrefix(line, []byte("data: "))
		if !isData {
			continue
		}
		var e struct {
			Version, Value string
			Absent         bool
		}
		if err := json.Unmarshal(data, &e); err != nil {
			l.t.Errorf("the stream of %s has %.80q", name, line)
		}
		version, _ := hex.DecodeString(e.Version) // a bad one fails the check of versions
		o := op{name: name, kind: event, version: string(version), outcome: ok, start: since, end: l.now(), driver: "stream", watch: id}
		if !e.Absent {
			o.value = decode(name, []byte(e.Value))
		}
		l.add(o)
	}
}
