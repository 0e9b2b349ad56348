package faults

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

func TestNobodySpendsGoldThatTheyLack(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, RTT: nearRegions})
	c.createBank()
	const purse, price, buyers, tries = 100, 7, 3, 20
	for _, in := range []string{"", "bank"} {
		db, ctx := c.bankClient("a").Space(in), bounded(t)
		_, err := db.Add(ctx, "gold", purse, client.Max(purse))
		must(t, err)
		var calls sync.WaitGroup
		var bought atomic.Int64
		for _, region := range [buyers]string{"a", "b", "c"} {
			buyer := c.bankClient(region).Space(in)
			for range tries { // a client would merge these, if they had no bounds
				calls.Go(func() {
					left, err := buyer.Add(ctx, "gold", -price, client.Min(0))
					if failed, refused := errors.AsType[*client.ConditionError](err); err == nil && left >= 0 {
						bought.Add(1)
					} else if !refused || string(failed.Current.Value) != fmt.Sprint(purse%price) {
						t.Errorf("a purchase in %q leaves %d, %v", in, left, err)
					}
				})
			}
		}
		if calls.Wait(); bought.Load() != purse/price {
			t.Errorf("%d gold bought %d things in %q", purse, bought.Load(), in)
		}
		if _, err := db.Add(ctx, "absent", -1, client.Min(0), client.Max(5)); !errors.Is(err, client.ErrConditionFailed) {
			t.Errorf("an absent counter counts as 0: %v", err)
		}
		if _, err := db.Add(ctx, "gold", 1, client.Min(2), client.Max(1)); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("bounds that nothing is within: %v", err)
		}
		if _, err := db.Put(ctx, "gold", nil, client.Min(0)); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a put with a bound: %v", err)
		}
	}
	db := c.bankClient("a")
	_, err := db.Commit(bounded(t), client.AppendEntry("{r}/news", nil), client.Add("{r}/ada", 5), client.Add("{r}/bob", -5, client.Min(0)))
	if failed, ok := errors.AsType[*client.StepError](err); !ok || failed.Step != 2 || !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("a trade without the gold: %v", err)
	}
	if left, err := recordsOf(t, db, "{r}/news"); err != nil || len(left) > 0 {
		t.Errorf("it has left %v, %v", left, err)
	}
}
