package auth

import (
	"errors"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

func TestOnlyTheRightToWriteClosesAPlace(t *testing.T) {
	all, mark := []string{""}, space.RestoreMark("{hall}")
	for _, req := range []api.Request{
		{Op: api.Add, Name: mark, Delta: 1},
		{Op: api.Put, Name: mark, If: api.IfAbsent},
		{Op: api.Put, Name: mark + api.OwnerSuffix, If: api.IfAbsent, Value: []byte("eve"), TTL: time.Second},
		api.Transaction(api.Commit, []api.Step{{Op: api.Add, Name: mark, Delta: 1}}),
	} {
		if err := passFor(t, testGate(), Grant{Subject: "eve", Read: all, Own: all, Add: all, Append: all}).Foresee(req); !errors.Is(err, api.ErrDenied) {
			t.Errorf("operation %d on %s, with every narrower right: %v", req.Op, req.Name, err)
		}
		if err := passFor(t, testGate(), Grant{Subject: "eve", Read: all, Write: []string{space.MarksPrefix}}).Foresee(req); err != nil {
			t.Errorf("operation %d on %s, with a restore's token: %v", req.Op, req.Name, err)
		}
	}
}
