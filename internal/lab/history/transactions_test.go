package history

import (
	"strings"
	"testing"
)

func TestTransactionsMustBeStrictlySerializable(t *testing.T) {
	const x, y = 1, 2
	type values = map[uint64]uint64
	both := func(outcome Outcome) Transaction {
		return Transaction{1, 5, values{x: 0, y: 0}, values{x: 7, y: 8}, outcome}
	}
	read := func(at int64, found values) Transaction { return Transaction{at, at + 1, found, nil, OK} }
	for name, c := range map[string]struct {
		problem Problem
		all     []Transaction
	}{
		"either side of a commit":       {"", []Transaction{both(OK), read(2, values{x: 0, y: 0}), read(2, values{x: 7, y: 8})}},
		"an unknown commit lands late":  {"", []Transaction{both(Unknown), read(10, values{x: 0}), read(20, values{y: 8})}},
		"an unknown commit never lands": {"", []Transaction{both(Unknown), {10, 11, values{x: 0}, values{x: 9}, OK}}},
		"torn":                          {NoOrder, []Transaction{both(OK), read(2, values{x: 7, y: 0})}},
		"torn over two reads":           {NoOrder, []Transaction{both(Unknown), read(10, values{x: 7}), read(20, values{y: 0})}},
		"lost":                          {NoOrder, []Transaction{both(OK), read(6, nil), read(10, values{y: 0})}},
		"from the future":               {NoOrder, []Transaction{both(OK), read(-5, values{y: 8})}},
		"write skew":                    {NoOrder, []Transaction{{1, 5, values{x: 0, y: 0}, values{x: 7}, OK}, {1, 5, values{x: 0, y: 0}, values{y: 8}, OK}}},
		"two winners":                   {TwoWinners, []Transaction{both(OK), {1, 5, values{x: 0}, values{x: 9}, OK}}},
		"failed, and applied":           {RefusedWrite, []Transaction{both(Conflict), read(10, values{x: 7})}},
		"invented":                      {NeverWritten, []Transaction{read(10, values{x: 7})}},
		"a blind write":                 {Malformed, []Transaction{{1, 5, nil, values{x: 7}, OK}}},
	} {
		if err := CheckTransactions(c.all); (err == nil) != (c.problem == "") || err != nil && !strings.HasPrefix(err.Error(), string(c.problem)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
