package sim

import (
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
	case *reconfig.Message:
		m, objects := new(*m), m.Objects
		m.Objects, body = nil, m
		for _, o := range objects {
			o.Version.Value = f(o.Version.Value)
			m.Objects = append(m.Objects, o)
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

func (p *process) do(req node.Request, done func(node.Reply)) {
	var l loan
	defer l.end()
	p.node.Do(*mapValues(&req, l.lend).(*node.Request), func(r node.Reply) {
		r.Version.Value = r.Version.Value.Clone()
		done(r)
	})
}

func (p *process) receive(k *packet) {
	var l loan
	defer l.end()
	e := k.Envelope
	e.Body = mapValues(e.Body, l.lend)
	p.node.Receive(k.from.id, e)
	if m, ok := e.Body.(*register.Message); ok { // which is itself only lent
		*m = register.Message{}
	}
}
