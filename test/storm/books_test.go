//go:build linux

package main

import "testing"

func TestFlawedBooksAreCaught(t *testing.T) {
	log := []string{"0 1 5 111", "1 2 3 222"}
	for name, spoil := range map[string]func(b *books){
		"":                   func(*books) {},
		"torn":               func(b *books) { b.views[0].gold[1] = 0 },
		"lost":               func(b *books) { b.transfers[0].entry = "0 1 5 333" },
		"refused, yet there": func(b *books) { b.transfers[1].outcome = refused },
		"stale":              func(b *books) { b.views[0] = view{via: "get", start: 3, end: 4} },
		"early":              func(b *books) { b.views[1].end = 4 },
		"a watch goes back":  func(b *books) { b.views = append(b.views, view{via: "watch", end: 9}, b.views[1]) },
		"a watch stops":      func(b *books) { b.views[1] = view{via: "watch", end: 9} },
		"a gap in a backup":  func(b *books) { b.views[0].via = "all" },
	} {
		b := books{
			transfers: []transfer{{entry: log[0], outcome: ok, number: 1, start: 1, end: 2}, {entry: log[1], outcome: unknown, start: 5, end: 6}},
			views:     []view{{count: 1, gold: [accounts]int64{-5, 5}, start: 3, end: 4}, {via: "watch", count: 2, gold: [accounts]int64{-5, 2, 3}, end: 8}},
		}
		if spoil(&b); (len(b.check(log)) == 0) != (name == "") {
			t.Errorf("%q: %v", name, b.check(log))
		}
	}
	if len(books{}.check([]string{log[0], log[0]})) == 0 {
		t.Error("a repeated transfer passed")
	}
	if len(books{}.check([]string{"0 1 6 111" + bounded})) == 0 {
		t.Error("an overdraft passed")
	}
	for _, got := range [][]string{log[:1], log[1:], {log[1], log[0]}, {log[0], log[0], log[1]}} {
		if len(books{followed: map[string][]string{"": got}}.checkFollowers(log)) == 0 {
			t.Errorf("a follower of %q passed", got)
		}
	}
}
