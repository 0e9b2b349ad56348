package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/examples/plaza"
)

func TestThePlazasBackendServesNoOrderAgainAfterARestart(t *testing.T) {
	t.Parallel()
	market := startGameSpace(t).game
	order := func(who, item string, price int) {
		_, err := market.Append(bounded(t), "{market}/orders", fmt.Appendf(nil, `{"buyer": %q, "item": %q, "price": %d}`, who, item, price))
		must(t, err)
	}
	serveUntilSold := func(item string) {
		var backend sync.WaitGroup
		life, stop := context.WithCancel(t.Context())
		defer func() { stop(); backend.Wait() }()
		backend.Go(func() { plaza.ServeOrders(life, market) })
		eventually(t, "the sale of the "+item, func() error {
			_, err := market.Get(bounded(t), "{market}/items/"+item)
			return err
		})
	}
	order("ada", "kite", 10) // turned down, as the price is 5
	order("bo", "kite", 5)   // and now it is 10
	serveUntilSold("kite")
	order("cy", "drum", 5)
	serveUntilSold("drum")
	kite, err := market.Get(bounded(t), "{market}/items/kite")
	if _, charge := market.Get(bounded(t), "{market}/gold/ada"); err != nil || !strings.Contains(string(kite.Value), `"bo"`) || !errors.Is(charge, client.ErrNotFound) {
		t.Errorf("the kite is %s, and a read of Ada's gold gives %v: %v", kite.Value, charge, err)
	}
}
