package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// clockCheck fetches a peer's stamp for the sequencers that have put off their votes (update/dating.go). A member's vote brings
// one too, but only after a sync, and perhaps from another region. Any other machine's will do, so this asks the nearest.
// No call waits for it alone, unless the members are of an earlier release or lack the time.
type clockCheck struct {
	*env
	next     []func()        // for the question that is about to be sent
	asked    []clockQuestion // and not answered, oldest first
	watching bool
	nearest  quorum.ServerID
	chosenAt time.Duration
}

type clockQuestion struct {
	id      uint64
	to      quorum.ServerID
	at      time.Duration
	waiting []func()
}

// CheckClock is part of update.PlaceHost. All the calls of one turn share a question.
func (s *shard) CheckClock(answered func()) {
	k := &s.node.router.clockCheck
	if k.next = append(k.next, answered); len(k.next) == 1 {
		k.After(0, func() { k.ask(s) })
	}
}

func (k *clockCheck) ask(s *shard) {
	boot, seq := k.unique()
	q := clockQuestion{id: boot + seq, to: k.nearestPeer(), at: k.Now(), waiting: k.next}
	if k.next = nil; q.to != 0 && lend(s, q.to, &k.outgoing.request, Request{ID: q.id, Op: Peek, Timeout: timing.Probe}, false) {
		k.asked = append(k.asked, q)
		k.forgetLost()
	} else {
		k.nearest = 0
	}
}

// forgetLost runs for as long as any question is open. A sequencer asks again by itself.
func (k *clockCheck) forgetLost() {
	if k.watching || len(k.asked) == 0 {
		return
	}
	k.watching = true
	k.After(timing.Probe, func() {
		k.asked = slices.DeleteFunc(k.asked, func(q clockQuestion) bool { return k.Now()-q.at >= timing.Probe })
		k.watching = false
		k.forgetLost()
	})
}

// answered takes any reply, even that of a server which has no copy. It serves the earlier questions too.
func (k *clockCheck) answered(id uint64) {
	n := 1 + slices.IndexFunc(k.asked, func(q clockQuestion) bool { return q.id == id })
	for _, q := range k.asked[:n] {
		for _, f := range q.waiting {
			f()
		}
	}
	clear(k.asked[:n])
	k.asked = k.asked[n:]
}

// nearestPeer passes over those whose answers are overdue.
func (k *clockCheck) nearestPeer() quorum.ServerID {
	overdue := func(id quorum.ServerID) bool {
		i := slices.IndexFunc(k.asked, func(q clockQuestion) bool { return q.to == id })
		return i >= 0 && k.Now()-k.asked[i].at > k.members.peer(id).Timeout
	}
	if k.nearest != 0 && k.Now()-k.chosenAt < timing.SlowPoll && !overdue(k.nearest) {
		return k.nearest
	}
	k.nearest, k.chosenAt = 0, k.Now()
	var least time.Duration
	for _, id := range k.host.Linked() {
		delay := k.members.peer(id).Delay(false)
		if s := k.members.servers[id]; s != nil && s.zone == k.members.server(k.id).zone {
			delay += timing.Slack // it may be on this machine, and have stopped too
		}
		if overdue(id) {
			delay += time.Minute
		}
		if k.nearest == 0 || delay < least {
			k.nearest, least = id, delay
		}
	}
	return k.nearest
}
