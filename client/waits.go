package client

import "context"

// Who may wait for whom, in every client:
//
//  1. A request that has been sent waits only for its server.
//  2. A call waits only for calls that joined the order before it: for their turns, for a GetMany to return, and for their answers to leave.
//  3. An event, a batch or a page waits for the pins of calls that began before it arrived. It skips a call that is behind a wide
//     call which hasn't been sent, as that call's answer will be newer.
//  4. An answer waits for a barrier that is older than it.
//
// Only the last can close a cycle. So a barrier waits for requests that have been sent, and for answers that are older than it. A
// GetMany tells it of each answer as that comes. If such an older answer's call joined no sooner than one that the barrier holds,
// it may be waiting for that one, and the barrier is lifted.
//
// A GetMany's answers are of different moments, so a stream of those could be on both sides of every batch. When a batch has been
// overtaken twice in a row beside a GetMany, the watch joins the order as a wide call that is never sent. It passes its turns on once
// it has shown the batch, or after a second.
//
// To decide that an answer or an event may leave, and to note it, are one step under the record's mutex.

// obstacle is what an answer must wait for: a view's barrier, or else the answers of earlier calls.
type obstacle struct {
	view    *view
	barrier *barrier
	earlier []*pin
}

func (o *obstacle) await(ctx context.Context) {
	if o.barrier == nil {
		_ = awaitAll(context.WithoutCancel(ctx), o.earlier) // barriers have their own limit, and the caller has waited for any GetMany
		return
	}
	select {
	case <-o.barrier.lifted:
	case <-ctx.Done():
		o.view.liftEarly(o.barrier) // or this would overtake older answers that wait
	}
}

// awaitClear calls try until that meets no obstacle. The answers must have been pinned, so that nothing passes them meanwhile.
func awaitClear(ctx context.Context, try func() *obstacle) {
	for o := try(); o != nil; o = try() {
		o.await(ctx)
	}
}

// noteAnswer notes what a call on one object is about to show, unless that must wait. joined is zero if the client keeps no order.
func (r *record) noteAnswer(name string, s state, began, joined moment) *obstacle {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isHolding() {
		if o := r.obstacleTo(map[string]state{name: s}, joined); o != nil {
			return o
		}
	}
	r.noteOne(name, s, began)
	return nil
}

// noteAnswers is noteAnswer for a GetMany or a wide call.
func (r *record) noteAnswers(states map[string]state, began, joined moment) *obstacle {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isHolding() {
		if o := r.obstacleTo(states, joined); o != nil {
			return o
		}
	}
	for name, s := range states {
		r.note(nil, name, s, began)
	}
	return nil
}

// obstacleTo lets the answers on one name leave one by one, in the order in which their calls joined. It needs the mutex.
func (r *record) obstacleTo(states map[string]state, joined moment) *obstacle {
	if o := r.barrierTo(states, joined); o != nil {
		return o
	}
	var earlier []*pin
	for name := range states {
		for _, p := range r.pins[name] {
			if p.isLeaving() && p.since < joined {
				earlier = append(earlier, p)
			}
		}
	}
	if len(earlier) == 0 {
		return nil
	}
	return &obstacle{earlier: earlier}
}
