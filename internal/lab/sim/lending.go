package sim

import (
	"bytes"
	"slices"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// loan is the bytes that a node is given for one call. The simulator spoils them afterwards, as a server's
// reuse of its buffers would. So a node that keeps a value without copying it stores or returns a wrong one.
type loan [][]byte

func (l *loan) lend(v register.Value) register.Value {
	if v = v.Clone(); len(v.Data) > 0 {
		*l = append(*l, v.Data)
	}
	return v
}

func (l *loan) end() {
	for _, b := range *l {
		clear(b)
	}
}

// mapValues returns a message's body with each value replaced by what f makes of it. It changes nothing in place.
func mapValues(body any, f func(register.Value) register.Value) any {
	mapUpdate := func(u *update.Update) *update.Update {
		if u != nil {
			u = new(*u)
			u.Value = f(u.Value)
		}
		return u
	}
	switch m := body.(type) {
	case *register.Message:
		m = new(*m)
		if payload, ok := m.Payload.(*update.Message); ok {
			payload = new(*payload)
			m.Payload, payload.Update = payload, mapUpdate(payload.Update)
		}
		m.Value, body = f(m.Value), m
	case reconfig.Message:
		objects := slices.Clone(reconfig.ObjectsIn(m))
		for i := range objects {
			objects[i].Version.Value = f(objects[i].Version.Value)
		}
		if len(objects) > 0 {
			body = withObjects(m, objects)
		}
	case *node.Request:
		m = new(*m)
		m.Value, m.Update, body = f(m.Value), mapUpdate(m.Update), m
	case *node.Reply:
		m = new(*m)
		m.Version.Value, body = f(m.Version.Value), m
	}
	return body
}

type keptValue struct {
	data, clone []byte
	buffer      *bufpool.Shared
}

func (p *process) do(req node.Request, done func(node.Reply)) {
	var l loan
	defer l.end()
	req.Name = p.w.qualified(req.Name)
	p.node.Do(*mapValues(&req, l.lend).(*node.Request), func(r node.Reply) {
		if r.NoSpace && !p.dead {
			p.w.failf("%v says that the space of %q doesn't exist", p, req.Name)
		}
		for _, k := range p.kept {
			invariant.Check(bytes.Equal(k.data, k.clone), "a value that a caller has kept never changes")
		}
		value := r.Version.Value.Clone()
		if r.ID%2 == 0 { // half, as a buffer that is held is poisoned late
			data, buffer := r.Hold()
			if p.kept = append(p.kept, keptValue{data, value.Data, buffer}); len(p.kept) > 8 {
				p.kept[0].buffer.Release()
				p.kept = p.kept[1:]
			}
		}
		r.Version.Value = value
		done(r)
	})
}

func (p *process) receive(k *packet) {
	var l loan
	defer l.end()
	e := k.Envelope
	e.Body = mapValues(e.Body, l.lend)
	before := p.node.Status().Work()
	p.hearStamp(k)
	p.node.Receive(k.from.id, e)
	p.checkMessagesWork(before, e.Body)
	if m, ok := e.Body.(*reconfig.Excuse); ok {
		p.noteExcuse(e.Shard, e.Epoch, m.Members)
	}
	switch m := e.Body.(type) { // these are themselves only lent
	case *register.Message:
		*m = register.Message{}
	case *node.Request:
		*m = node.Request{}
	case *node.Reply:
		*m = node.Reply{}
	}
}
