package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// BenchmarkLatency plays one busy object in three regions, in simulated time, so its figures are the
// protocol's alone and are the same on every machine. Each region's member in turn meets the event,
// in ten runs of its own. Run it with -benchtime 1x. journal/mechanisms.md has what it showed.
func BenchmarkLatency(b *testing.B) {
	for _, op := range []counterOp{readCounter, writeCounter, addTo} {
		for _, gap := range []time.Duration{5 * ms, 150 * ms} {
			for _, event := range []string{"calm", "replaced", "dead", "stalled", "slow"} {
				b.Run(fmt.Sprintf("%s/every=%v/%s", counterOpNames[op], gap, event), func(b *testing.B) {
					var took []time.Duration
					var sum time.Duration
					messages, values := 0, 0
					for run := range 30 {
						w := newWorld(uint64(run), nil)
						if err := w.try(func() { took = append(took, playLatency(w, op, gap, event, run%3)...) }); err != nil {
							b.Fatal(err)
						}
						messages, values = messages+w.shardMessages, values+w.valuesSent
					}
					slices.Sort(took)
					for _, d := range took {
						sum += d
					}
					b.ReportMetric(sum.Seconds()*1000/float64(len(took)), "ms-mean")
					b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "ms-p99")
					b.ReportMetric(took[len(took)*999/1000].Seconds()*1000, "ms-p99.9")
					b.ReportMetric(float64(values)/float64(len(took)), "values/call")
					b.ReportMetric(float64(messages)/float64(len(took)), "messages/call")
				})
			}
		}
	}
}

// playLatency times the calls of the two seconds after an event. Each region has a member and a spare
// server, whose client calls at random, gap apart on average. Among reads, one call in four is a write.
func playLatency(w *world, op counterOp, gap time.Duration, event string, region int) (took []time.Duration) {
	w.mix = plain
	w.mix.Servers, w.mix.Regions = 6, 3
	w.bootstrap()
	w.runFor(5 * time.Second)
	c, members := newContest(scene{w}, [3]time.Duration{40, 80, 120}), w.chains[0].installed
	w.mix.Limits, w.counters = plain.Limits, w.counters[:1]
	w.runFor(30 * time.Second) // only an established server may stand in
	from, until := w.now+time.Second, w.now+3*time.Second
	var victim *machine
	for i, m := range w.machines {
		if members.Has(m.id) {
			if i%3 == region {
				victim = m
			}
			continue
		}
		var next func()
		next = func() {
			began, call := w.now, w.newCounterCall(c.ball, op)
			if op == readCounter && w.chance(250) {
				call = w.newCounterCall(c.ball, writeCounter)
			}
			if call.req.Timeout, call.req.Attempt.TTL = 5*time.Second, 0; op == addTo {
				call.req.Update.ID.Time = m.proc.Time()
			}
			m.proc.run(func() {
				m.proc.do(call.req, func(r node.Reply) {
					if c.require(r.Status == register.OK, "a call has failed"); began >= from && call.op == op {
						took = append(took, w.now-began)
					}
				})
			})
			if w.now < until {
				w.after(time.Duration(w.ExpFloat64()*float64(gap)), next)
			}
		}
		w.after(w.upTo(gap), next)
	}
	w.runFor(time.Second)
	switch w.shardMessages, w.valuesSent = 0, 0; event {
	case "replaced":
		w.drain(victim)
	case "dead":
		w.remove(victim, "dies")
	case "stalled":
		victim.proc.pause(250 * ms)
	case "slow":
		for _, id := range members.Members {
			victim.route(id).calm += 250 * ms
		}
	}
	w.runFor(4 * time.Second)
	c.require(w.chains[0].installed.Has(victim.id) != (event == "replaced" || event == "dead"), "the event has not had its effect")
	return took
}
