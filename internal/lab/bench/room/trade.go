package room

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/bench/record"
)

// errNoDeal ends a trade that has run out of time among its rivals, or whose bags are both empty. None of its calls has failed.
var errNoDeal = errors.New("no deal")

func (p *player) bagPrefix() string { return p.place + "bags/" }

// trade starts this player's share of the room's trades, without waiting, and returns when all have ended.
func (p *player) trade(ctx context.Context) {
	var trades sync.WaitGroup
	b, dice := p.sharedBeat(p.room.Trades, p.number), rand.New(rand.NewPCG(p.w.Seed, uint64(p.index)<<32|uint64(p.number)))
	for n := uint32(1); n < b.from(p.w.Duration+overtime) && p.timeline.Wait(ctx, b.due(n)); n++ {
		other := (p.number + 1 + dice.IntN(p.room.Players()-1)) % p.room.Players()
		trades.Go(func() { p.tradeWith(other, n, b.due(n)) })
	}
	trades.Wait()
}

// tradeWith moves an item from the fuller of two bags to the other.
func (p *player) tradeWith(other int, number uint32, due float64) {
	p.countStart(due)
	owners, names := []int{p.number, other}, []string{p.bagPrefix() + strconv.Itoa(p.number), p.bagPrefix() + strconv.Itoa(other)}
	var tries, bytes int
	var committing time.Time
	_, err := p.market.Transact(context.Background(), names, func(current map[string]client.Object) (steps []client.Step, err error) {
		bags := []bag{newBag(p.number), newBag(other)}
		for i, name := range names {
			if o, written := current[name]; !written {
				continue
			} else if bags[i], err = decodeBag(owners[i], o.Value); err != nil {
				p.violation("a snapshot of %s showed %v", p.place, err)
				return nil, err
			}
		}
		from, to := &bags[0], &bags[1]
		if len(from.items) < len(to.items) {
			from, to = to, from
		}
		if len(from.items) == 0 || p.timeline.Now() > due+patience {
			return nil, errNoDeal
		}
		from.items, to.items = from.items[1:], append(to.items, from.items[0])
		bags[0].traded = max(bags[0].traded, number)
		own, others := bags[0].encode(), bags[1].encode()
		tries, bytes, committing = tries+1, len(own)+len(others), time.Now()
		return []client.Step{client.Put(names[0], own), client.Put(names[1], others)}, nil
	})
	p.countCommit(record.Trade, due, tries, time.Since(committing), err)
	if err == errNoDeal {
		bytes, err = 0, nil
	}
	p.countPut(due, bytes, err)
}

func (p *player) watchBags(ctx context.Context) {
	g, stock := p.newGaze(), newStock(p.room.Players())
	for owner := range p.room.Players() {
		g.add(record.Trade, uint32(owner), p.sharedBeat(p.room.Trades, owner), owner)
	}
	take := func(change client.Change, now float64) error {
		owner, err := strconv.Atoi(strings.TrimPrefix(change.Name, p.bagPrefix()))
		if err != nil || owner < 0 || owner >= len(stock.bags) {
			return errors.New("the name " + change.Name)
		}
		b, err := decodeBag(owner, change.Value)
		if err != nil {
			return err
		}
		if stock.replace(b); b.traded == 0 && g.sights[owner].newest == 0 {
			return nil
		}
		return g.sights[owner].see(change.Value, now)
	}
	ctx, cancel := g.limit(ctx)
	defer cancel()
	look(ctx, g, "the watch of "+p.bagPrefix(), p.market.WatchPlace(ctx, p.bagPrefix()), func(changes []client.Change, now float64) (err error) {
		for _, change := range changes {
			err = errors.Join(err, take(change, now))
		}
		return errors.Join(err, stock.check())
	})
}
