package history

import (
	"strings"
	"testing"
)

func TestALogMustBeAtomic(t *testing.T) {
	const x, y = 7, 8
	first, second := Append{1, 2, 0, x, 1, OK}, Append{5, 6, 1, y, 2, OK}
	doubtful, refused := Append{1, 2, 0, x, 0, Unknown}, Append{1, 2, 0, x, 0, Unavailable}
	for name, c := range map[string]struct {
		problem Problem
		log     Log
	}{
		"empty":                          {"", Log{Lengths: []Length{{1, 2, 0}}}},
		"in order":                       {"", Log{[]Append{first, second}, []Entry{{9, 1, x}, {9, 2, y}}, []Length{{3, 4, 1}, {5, 6, 1}, {5, 6, 2}}}},
		"two reads of one length":        {"", Log{[]Append{first}, nil, []Length{{8, 9, 1}, {3, 4, 1}}}},
		"rivals in either order":         {"", Log{Appends: []Append{{1, 9, 0, x, 2, OK}, {5, 6, 1, y, 1, OK}}}},
		"an unknown append lands late":   {"", Log{Appends: []Append{doubtful, {5, 6, 1, y, 1, OK}}, Entries: []Entry{{9, 2, x}}}},
		"an unknown append fills a gap":  {"", Log{Appends: []Append{doubtful, second}}},
		"a gap":                          {Gap, Log{Appends: []Append{refused, second}}},
		"too long":                       {Gap, Log{Appends: []Append{first}, Lengths: []Length{{3, 4, 2}}}},
		"a gap that is filled too late":  {NoOrder, Log{Appends: []Append{{7, 8, 0, x, 0, Unknown}, second}}},
		"against real time":              {NoOrder, Log{Appends: []Append{{1, 2, 0, x, 2, OK}, {5, 6, 1, y, 1, OK}}}},
		"against a follower's time":      {NoOrder, Log{Appends: []Append{doubtful, {5, 6, 1, y, 1, OK}}, Entries: []Entry{{4, 2, x}}}},
		"a stale read":                   {NoOrder, Log{Appends: []Append{first}, Lengths: []Length{{3, 4, 0}}}},
		"shown to a follower, then lost": {NoOrder, Log{[]Append{doubtful}, []Entry{{3, 1, x}}, []Length{{4, 5, 0}}}},
		"a length from the future":       {NoOrder, Log{Appends: []Append{first, second}, Lengths: []Length{{3, 4, 2}}}},
		"against a client's order":       {Overtaken, Log{Appends: []Append{{1, 9, 0, x, 2, OK}, {5, 6, 0, y, 1, OK}}}},
		"a number given twice":           {NumberReused, Log{Appends: []Append{first, {5, 6, 1, y, 1, OK}}}},
		"a retry is applied again":       {AppendedTwice, Log{Appends: []Append{first}, Entries: []Entry{{9, 2, x}}}},
		"failed, and applied":            {RefusedWrite, Log{Appends: []Append{refused}, Entries: []Entry{{9, 1, x}}}},
		"an entry from the future":       {FromTheFuture, Log{Appends: []Append{first}, Entries: []Entry{{0, 1, x}}}},
		"invented":                       {NeverWritten, Log{Entries: []Entry{{9, 1, x}}}},
		"one value twice":                {Malformed, Log{Appends: []Append{first, first}}},
	} {
		if err := CheckLog(c.log); (err == nil) != (c.problem == "") || err != nil && !strings.HasPrefix(err.Error(), string(c.problem)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
