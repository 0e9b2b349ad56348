package frame

import (
	"fmt"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// transactionOps has the ops that need a space with transactions.
var transactionOps = map[api.Op]pb.Op{
	api.Commit: pb.Op_OP_COMMIT, api.Snapshot: pb.Op_OP_SNAPSHOT, api.ReadPage: pb.Op_OP_READ_PAGE, api.Replay: pb.Op_OP_REPLAY,
}

// EncodeTransaction is for a valid request whose Op NeedsTransactions.
func EncodeTransaction(req api.Request) *pb.Request {
	wire := &pb.Request{Op: transactionOps[req.Op], Name: []byte(req.Name)}
	for _, s := range req.Steps {
		step := &pb.Step{Name: []byte(s.Name), Value: s.Value, Sum: s.Sum, Entries: []byte(s.Entries), Keep: s.Keep, Through: s.Through}
		if s.Op != api.Get {
			alone := s.Request()
			alone.Op = s.Op
			step.Update = EncodeUpdate(alone)
		}
		wire.Steps = append(wire.Steps, step)
	}
	if r := req.Range; r != nil {
		wire.Range = &pb.Range{Prefix: []byte(r.Prefix), After: []byte(r.After), Era: r.Cursor.Log, Revision: r.Cursor.Next, Until: r.Until, NamesOnly: r.NamesOnly, WithLogs: r.WithLogs}
	}
	return wire
}

// DecodeTransaction fills in req's operation and its arguments, and leaves most checks to req.Validate. The values are still the frame's.
func DecodeTransaction(wire *pb.Request, req *api.Request) error {
	for op, number := range transactionOps {
		if number == wire.Op {
			req.Op = op
		}
	}
	for i, s := range wire.Steps {
		u := api.Request{Op: api.Get}
		if s.Update != nil {
			if err := DecodeUpdate(s.Update, &u); err != nil {
				return err
			}
		}
		if api.Checksum(s.Value) != s.Sum {
			return fmt.Errorf("%w: the value of step %d doesn't match its checksum", api.ErrUnavailable, i)
		}
		req.Steps = append(req.Steps, api.Step{
			Op: u.Op, Name: string(s.Name), Value: s.Value, Sum: s.Sum, Entries: string(s.Entries), Keep: s.Keep, Through: s.Through,
			If: u.If, Match: u.Match, Delta: u.Delta, Bounds: u.Bounds, TTL: u.TTL, KeepTTL: u.KeepTTL, ExpiresBy: u.ExpiresBy,
		})
	}
	if r := wire.Range; r != nil {
		req.Range = &api.Range{Prefix: string(r.Prefix), After: string(r.After), Cursor: api.Cursor{Log: r.Era, Next: r.Revision}, Until: r.Until, NamesOnly: r.NamesOnly, WithLogs: r.WithLogs}
	}
	return nil
}

// EncodeReceipt returns nil for nil, and for that of a ReadLog.
func EncodeReceipt(r *api.Receipt) *pb.Receipt {
	if r == nil || r.Log != nil {
		return nil
	}
	wire := &pb.Receipt{Totals: r.Totals, Failed: uint32(r.Failed), Era: r.Cursor.Log, Revision: r.Cursor.Next, After: []byte(r.After), StartOver: r.Reset, WithLogs: r.WithLogs}
	for _, o := range r.Objects {
		wire.Objects = append(wire.Objects, &pb.Entry{Name: []byte(o.Name), Version: o.Version, Sum: o.Sum, Deleted: o.Deleted, Value: o.Value, TtlMs: Milliseconds(o.TTL)})
	}
	return wire
}

// DecodeReceipt is the inverse of EncodeReceipt, but never returns nil.
func DecodeReceipt(wire *pb.Receipt) *api.Receipt {
	r := &api.Receipt{
		Totals: wire.GetTotals(), Failed: int(wire.GetFailed()), After: string(wire.GetAfter()), Reset: wire.GetStartOver(),
		Cursor: api.Cursor{Log: wire.GetEra(), Next: wire.GetRevision()}, WithLogs: wire.GetWithLogs(),
	}
	for _, e := range wire.GetObjects() {
		ttl := time.Duration(e.TtlMs) * time.Millisecond
		r.Objects = append(r.Objects, api.Object{Name: string(e.Name), Version: e.Version, Value: e.Value, Sum: e.Sum, Deleted: e.Deleted, TTL: ttl})
	}
	return r
}
