//go:build linux

package main

import "testing"

func TestStampsCatchEachFlaw(t *testing.T) {
	puts := []sighting{{"csharp-a", ok, "n", 1, 1, 2}, {"csharp-a", refused, "n", 2, 3, 4}, {"csharp-a", unknown, "n", 3, 5, 6}}
	for flaw, reads := range map[string][]sighting{
		"":                   {{"csharp-a", "get", "n", 1, 7, 8}, {"csharp-a", "watch", "n", 3, 0, 9}},
		"a lost put":         {{"go-a", "get", "n", 0, 3, 4}},
		"a failed put":       {{"go-a", "get", "n", 2, 7, 8}},
		"a stale read":       {{"go-a", "get", "n", 3, 7, 8}, {"go-b", "snapshot", "n", 1, 9, 10}},
		"an overtaken watch": {{"csharp-a", "get", "n", 3, 7, 8}, {"csharp-a", "watch", "n", 1, 0, 9}},
	} {
		if found := (stamps{puts, reads}).check(); (len(found) > 0) != (flaw != "") {
			t.Errorf("%q gave %q", flaw, found)
		}
	}
}
