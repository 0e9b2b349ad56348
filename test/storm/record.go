//go:build linux

package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

type kind string

const (
	get    kind = "get"
	put    kind = "put"
	del    kind = "delete"
	swap   kind = "swap"   // a put if the object still has the value If
	create kind = "create" // a put if it is absent
	remove kind = "remove" // a delete if it still has the value If
	add    kind = "add"
	listed kind = "listed" // a listing had the name. One that lacks it is recorded as a get.
	event  kind = "event"  // a watch's. Start is when the watch was opened.
)

// Outcomes.
const ok, conflict, refused, unknown, invalid = "ok", "conflict", "refused", "unknown", "invalid"

// Values are known by ids, each of which is written once. These are the others.
const absent, empty, garbage = 0, -1, -2

// An op is one call on one object. Times are from one monotonic clock.
type op struct {
	Client, Key string
	Kind        kind
	Value, If   int64         `json:",omitempty"` // for an add, Value is the delta
	TTL         time.Duration `json:",omitempty"`
	Start, End  time.Duration
	Outcome     string
	Seen        int64  // what a read or a failed condition found, or a counter's total
	Version     string `json:",omitempty"` // in hex, which sorts as the bytes do
	Error       string `json:",omitempty"`
	Via         string `json:",omitempty"` // "list", "place", "watch", "placewatch", or "ordered" for calls that must keep their order

	Waited time.Duration `json:",omitempty"` // when the watcher began to wait for this event

	ifVersion string
}

func (o *op) String() string {
	s := fmt.Sprintf("[%.4f, %.4f] %s %s %s", o.Start.Seconds(), o.End.Seconds(), o.Client, o.Via, o.Kind)
	if o.Value != 0 {
		s += fmt.Sprint(" ", o.Value)
	}
	if o.If != 0 {
		s += fmt.Sprint(" if ", o.If)
	}
	if o.TTL != 0 {
		s += fmt.Sprint(" ttl ", o.TTL)
	}
	if s += ": " + o.Outcome; o.reads() || o.Kind == add {
		s += fmt.Sprint(", saw ", o.Seen)
	}
	return strings.Join(strings.Fields(s+" "+o.Version+" "+o.Error), " ")
}

func (o *op) reads() bool {
	return o.Outcome == conflict || o.Outcome == ok && (o.Kind == get || o.Kind == event)
}

// writes reports whether the op did, or may have, put its Value in place. A delete's is absent.
func (o *op) writes() bool {
	return (o.Outcome == ok || o.Outcome == unknown) && o.Kind != get && o.Kind != event && o.Kind != listed
}

var noise = func() []byte {
	b := make([]byte, 128<<10)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// makeValue gives the bytes of an id: the object's name, the id, and noise that depends on the id.
// The id's last digit sets the size: up to 64 KB for 0, up to 4 KB for 1, and otherwise small.
func makeValue(key string, id int64) []byte {
	if id <= 0 || isCounter(key) {
		return nil
	}
	h := uint64(id) * 0x9e3779b97f4a7c15
	size := h >> 20 % [10]uint64{65500, 4096, 64, 64, 64, 64, 64, 64, 64, 64}[id%10]
	return append(fmt.Appendf(nil, "%s %d ", key, id), noise[h>>48:][:size]...)
}

func isCounter(key string) bool { return strings.HasPrefix(key, "counter/") }

func (o *op) saw(value []byte) {
	if isCounter(o.Key) {
		var err error
		if o.Seen, err = strconv.ParseInt(strings.TrimSpace(string(value)), 10, 64); err != nil {
			o.Seen = garbage
		}
		return
	}
	id, _, _ := bytes.Cut(bytes.TrimPrefix(value, []byte(o.Key+" ")), []byte(" "))
	if o.Seen, _ = strconv.ParseInt(string(id), 10, 64); len(value) == 0 {
		o.Seen = empty
	} else if !bytes.Equal(value, makeValue(o.Key, o.Seen)) {
		o.Seen, o.Error = garbage, fmt.Sprintf("%d bytes: %.80q", len(value), value)
	}
}
