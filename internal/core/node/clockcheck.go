package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// clockCheck has a peer's stamp come between a call and its date, where nothing else would. A place's sequencer reads nothing
// that it has cached, and stores its proposal at once. So if it is also the relay, and its clocks have just stopped,
// it could date a write that a later sequencer must adopt. Any other machine's stamp will do, so it asks the nearest.
type clockCheck struct {
	*env
	waiting  map[uint64]func(answered bool) // by the id of the question; each is for one attempt of an admitted call
	nearest  quorum.ServerID
	chosenAt time.Duration
}

// runHere gives an attempt to this server's own coordinator.
func (r *router) runHere(s *shard, req *Request) {
	began := r.Now()
	if req.Op != Update || req.Update.TTL == 0 || !s.inPlace(req.Name) || len(s.View().Members()) == 1 || plant.Bug == "a place's sequencer dates a write before it has heard anybody" {
		r.coordinator.run(s, req, began, r)
		return
	}
	kept := req.clone()
	r.clockCheck.ask(s, func(answered bool) {
		switch {
		case r.calls[kept.ID] == nil:
		case answered:
			r.coordinator.run(s, kept, began, r) // which refuses it, if the stamp has put the time in doubt
		default:
			r.receiveReply(Reply{ID: kept.ID, Result: register.Result{Status: register.Moved}}) // another member brings its own stamp
		}
	})
}

// ask calls then once, in a later event.
func (k *clockCheck) ask(s *shard, then func(answered bool)) {
	boot, seq := k.unique()
	id, to, wait := boot+seq, k.nearestPeer(), time.Duration(0)
	if to != 0 && lend(s, to, &k.outgoing.request, Request{ID: id, Op: Peek, Timeout: timing.Probe}, false) {
		wait = max(timing.Hiccup, overdueFactor*k.members.peer(to).Timeout)
	}
	k.waiting[id] = then
	k.After(wait, func() { k.end(id, false) })
}

// end takes any answer, even that of a server which has no copy.
func (k *clockCheck) end(id uint64, answered bool) {
	then := k.waiting[id]
	if then == nil {
		return
	}
	if delete(k.waiting, id); !answered {
		k.nearest = 0
	}
	then(answered)
}

func (k *clockCheck) nearestPeer() quorum.ServerID {
	if k.nearest != 0 && k.Now()-k.chosenAt < timing.SlowPoll {
		return k.nearest
	}
	k.nearest, k.chosenAt = 0, k.Now()
	var least time.Duration
	for _, id := range k.host.Linked() {
		p := k.members.peer(id)
		delay := p.Delay(false)
		if s := k.members.servers[id]; s != nil && s.zone == k.members.server(k.id).zone {
			delay += timing.Slack // it may be on this machine, and have stopped too
		}
		if !p.Suspect && (k.nearest == 0 || delay < least) {
			k.nearest, least = id, delay
		}
	}
	return k.nearest
}
