package sim

import (
	"math"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// One seed in forgerySeeds also has a client that keeps none of the rules for retries.
const forgerySeeds = 4

// forger may write one object, and reuses its ids with any times, in any order, at any server.
// Its own writes may then take effect twice, so nothing checks their order. But it must stop no
// server, give no tag two values, and harm no other object. Once it stops, its object must work again.
type forger struct {
	forged    *counter
	times     []uint64 // that it has sent or been told
	forgeries int
}

func (w *world) startForger() {
	if w.seed%forgerySeeds == 2 && !w.disastrous {
		w.forged = w.newCounter("f")
		w.repeat(w.mix.Storm/20, func(*process) {
			for range oneOf(w.dice, 1, 2, 4) {
				w.after(w.spell(4*w.mix.Latency), func() { w.atAnyServer(func(p *process) { w.forge(w.dice, p) }) })
			}
		})
	}
}

// forge sends p any request that a server's validation would let through. Its choices come from d.
func (w *world) forge(d dice, p *process) {
	now := p.Time()
	anyTime := func() uint64 {
		near := now - uint64(d.spell(oneOf(d, 100*ms, 3000*ms, time.Minute)).Microseconds())
		earlier := append(w.times[max(0, len(w.times)-6):], now)
		return oneOf(d, near, near, now+d.Uint64N(50_000), oneOf(d, earlier...)+d.Uint64N(3)-1, 1)
	}
	times := []uint64{anyTime(), anyTime(), oneOf(d, anyTime(), now+d.Uint64N(1_000_000), now+3_600_000_000, math.MaxUint64)}
	slices.Sort(times)
	retry := api.Retry{Born: times[0], From: oneOf(d, 0, times[1], times[1]), Until: times[2]}
	if (api.Request{Op: api.Put, Name: w.forged.name, Retry: retry}).Validate() != nil || times[1] > now+50_000 {
		return
	}
	w.times, w.forgeries = append(w.times, times...), w.forgeries+1

	// A server hashes a request's arguments into its id, so here the id decides them.
	id := uint64(w.forgeries/6*2+d.IntN(2)) + 1
	args := newDice(w.seed<<16 + id)
	req := node.Request{Op: node.Write, Name: w.forged.name, Value: counterValue(int64(id)), Timeout: oneOf(d, ms, 100*ms, w.mix.Timeout, w.mix.Timeout)}
	req.Attempt = register.Attempt{ID: tags.NewWriteID(3, id), Born: retry.Born, From: retry.From, Until: retry.Until}
	anyTag := func(d dice) register.Tag {
		return oneOf(d, w.forged.told, register.Tag{Time: now}, register.Tag{Time: math.MaxUint64, RMW: math.MaxUint64})
	}
	switch args.IntN(8) {
	case 0:
		req.Value = register.Value{Deleted: true}
	case 4:
		req.Attempt.TTL = oneOf(args, ms, time.Second, api.MaxTTL)
	case 1, 2, 3:
		req.Op, req.Update = node.Update, &update.Update{
			Action: oneOf(args, update.Put, update.Delete, update.Add, update.Add, update.SetExpiry), Value: req.Value,
			Condition: oneOf(args, update.Always, update.Always, update.IfVersion, update.IfAbsent, update.IfPresent), Version: anyTag(d),
			Delta: oneOf[int64](args, 1, math.MaxInt64, math.MinInt64), TTL: oneOf(args, 0, 0, ms, api.MaxTTL),
		}
	}
	if d.chance(100) {
		req = node.Request{Op: oneOf(d, node.Read, node.Await), Name: req.Name, Known: anyTag(d), Timeout: req.Timeout}
	}
	w.logf(p.machine, "FORGED %s %+v", opNames[req.Op], req.Attempt)
	answered := false
	p.run(func() {
		p.do(req, func(r node.Reply) {
			if answered {
				w.failf("%v answers a forged request twice", p)
			}
			answered = true
			w.markIf(r.Status == register.OK && req.Attempt.IsRetry(), "a forged retry succeeds")
			if tag := r.Version.Tag; !p.dead && r.Status == register.OK && !tag.IsZero() {
				w.times, w.forged.told = append(w.times, tag.Time), slices.MaxFunc([]register.Tag{tag, w.forged.told}, register.Tag.Compare)
			}
		})
	})
}

// useForgedObject requires the forger's object to work for an honest client.
func (w *world) useForgedObject() {
	for _, op := range []counterOp{writeCounter, putWithTTL, readCounter} {
		if w.forged != nil {
			w.requireSuccess(w.forged, op, 0, 5)
		}
	}
}
