//go:build linux

package main

import (
	"testing"
	"time"
)

// Each record has one flaw, which the named check must find. Those with no name are legal.
func TestChecksCanFail(t *testing.T) {
	w := func(value int64, outcome string) op { return op{Kind: put, Value: value, Outcome: outcome} }
	read := func(seen int64) op { return op{Kind: get, Seen: seen, Outcome: ok} }
	plus := func(total int64) op { return op{Kind: add, Value: 1, Seen: total, Outcome: ok} }
	with := func(o op, change func(*op)) op { change(&o); return o }
	version := func(o op, v string) op { o.Version = v; return o }
	ttl := func(o op, d time.Duration) op { o.TTL = d; return o }
	ordered := func(o op) op { return with(o, func(o *op) { o.Via, o.End = "ordered", time.Minute }) }
	for i, c := range []struct {
		check, key string
		ops        []op // a second apart
	}{
		{"", "k", []op{w(1, unknown), w(2, ok), read(2), read(1)}},
		{"", "k", []op{{Kind: del, Outcome: unknown}, w(1, ok), read(1), read(absent)}},
		{"", "k", []op{ttl(w(1, ok), time.Second), read(1), read(absent)}},
		{"", "k", []op{{Kind: create, Value: 2, Outcome: unknown}, ttl(w(1, ok), time.Second), read(1), read(2)}},
		{"atomic", "k", []op{w(1, ok), w(2, ok), read(1)}},
		{"atomic", "k", []op{w(1, ok), read(absent)}},
		{"atomic", "k", []op{w(1, ok), {Kind: del, Outcome: ok}, read(1)}},
		{"atomic", "k", []op{w(1, ok), {Kind: del, Outcome: ok}, {Kind: listed, Outcome: ok}}},
		{"atomic", "k", []op{w(1, unknown), read(1), w(2, ok), read(1)}},
		{"atomic", "k", []op{w(1, ok), {Kind: swap, If: 1, Value: 2, Outcome: ok}, {Kind: swap, If: 1, Value: 3, Outcome: ok}}},
		{"atomic", "k", []op{ttl(w(1, ok), time.Minute), read(absent)}},
		{"overdue", "k", []op{ttl(w(1, ok), time.Millisecond), read(1)}},
		{"hot", "hot", []op{w(1, ok), w(2, ok), read(1)}},
		{"hot", "hot", []op{w(1, unknown), w(2, unknown), read(1), read(2), read(1)}},
		{"values", "k", []op{w(1, ok), read(garbage)}},
		{"refused", "k", []op{w(1, refused), read(1)}},
		{"versions", "k", []op{version(w(1, ok), "02"), version(w(2, ok), "01")}},
		{"versions", "k", []op{version(w(1, ok), "01"), version(read(1), "02")}},
		{"adds", "counter/0", []op{plus(1), plus(1)}},
		{"adds", "counter/0", []op{plus(1), plus(3)}},
		{"adds", "counter/0", []op{plus(1), plus(2), read(1)}},
		{"order", "k", []op{ordered(w(1, ok)), ordered(w(2, ok)), ordered(read(1))}},
		{"watch", "k", []op{w(1, ok), w(2, ok), {Kind: event, Seen: 2, Version: "02", Outcome: ok}, {Kind: event, Seen: 1, Version: "01", Outcome: ok}}},
	} {
		r := &run{result: result{Counts: map[string]int{}, Broken: map[string][]string{}}}
		for j, o := range c.ops {
			o.Key, o.Start = c.key, time.Duration(j+1)*time.Second
			o.End = max(o.End, o.Start+time.Millisecond)
			r.record(&o)
		}
		if r.check(); c.check == "" && len(r.Broken) > 0 || c.check != "" && len(r.Broken[c.check]) == 0 {
			t.Errorf("record %d: wanted %q, got %v", i, c.check, r.Broken)
		}
	}
}
