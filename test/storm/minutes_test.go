//go:build linux

package main

import (
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
)

func TestFlawedMinutesAreCaught(t *testing.T) {
	entry := func(n int64, value string) []client.Entry { return []client.Entry{{Number: n, Value: []byte(value)}} }
	for want, spoil := range map[string]func(*minutes){
		"":                 func(*minutes) {},
		"is shown as":      func(m *minutes) { m.readings[1].entries = entry(2, "a") },
		"outcome:refused":  func(m *minutes) { m.bursts[0].appends[1].outcome = refused },
		"a gap":            func(m *minutes) { m.readings[0].entries = entry(2, "b") },
		"stopped at":       func(m *minutes) { m.readings = m.readings[:1] },
		"trimmed too soon": func(m *minutes) { m.readings[2] = reading{trimmedTo: 3, end: 9} },
		"earlier append":   func(m *minutes) { a := m.bursts[0].appends; a[0], a[1] = a[1], a[0] },
		"comes before":     func(m *minutes) { m.readings[2].last = 0 },
		"an empty page":    func(m *minutes) { m.readings[2].after = 1 },
		"the log ends at":  func(m *minutes) { m.readings[2].last = 3 },
	} {
		m := minutes{
			keep:      1,
			bursts:    []burst{{true, []transfer{{entry: "a", outcome: ok, number: 1, start: 1, end: 3}, {entry: "b", outcome: unknown, start: 2, end: 4}}}},
			followers: []string{"f"},
			readings: []reading{
				{by: "f", followed: true, entries: entry(1, "a"), end: 5}, {by: "f", followed: true, after: 1, entries: entry(2, "b"), end: 6},
				{after: 2, last: 2, start: 7, end: 8}, {trimmedTo: 2, start: 7, end: 8},
			},
		}
		spoil(&m)
		if flaws := strings.Join(m.check(2), "\n"); !strings.Contains(flaws, want) || want == "" && flaws != "" {
			t.Errorf("in place of %q: %s", want, flaws)
		}
	}
}
