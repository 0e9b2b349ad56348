package wire

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/wire/peerpb"
)

// padding makes a probe longer than an Ethernet packet.
var padding [1600]byte

func encodeProbe(m *health.Probe) message {
	p := &peerpb.Probe{Seq: m.Seq, Worried: m.Worried}
	if m.Large {
		p.Padding = padding[:]
	}
	if r := m.Answer; r != nil {
		p.Answer = &peerpb.ProbeAnswer{Boot: r.Boot, LateUs: uint32(r.Late.Microseconds()), LeastUs: uint32(r.Least.Microseconds()), Work: r.Work, Busy: r.Busy, WaitUs: uint32(r.Wait.Microseconds())}
	}
	return p
}

func (d *decoder) probe(b []byte) node.Envelope {
	var p peerpb.Probe
	d.check(p.UnmarshalVTUnsafe(b))
	m := &health.Probe{Seq: p.Seq, Worried: p.Worried, Large: len(p.Padding) > 0}
	if a := p.Answer; a != nil {
		m.Answer = &health.Report{
			Boot: a.Boot, Late: time.Duration(a.LateUs) * time.Microsecond, Least: time.Duration(a.LeastUs) * time.Microsecond, Work: a.Work, Busy: a.Busy,
			Wait: time.Duration(a.WaitUs) * time.Microsecond,
		}
	}
	return node.Envelope{Body: m}
}
