package frame

import (
	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// DecodeLogRange is where an OP_FOLLOW or an OP_READ_LOG starts.
func DecodeLogRange(wire *pb.Request) api.LogRange {
	return api.LogRange{After: wire.Log.GetAfter(), ID: wire.Log.GetId(), SkipGaps: wire.Log.GetSkipGaps(), FromEnd: wire.Log.GetFromEnd(), Limit: int(min(wire.Limit, api.MaxLogPage))}
}

// EncodeLogRange leaves out the Limit, which is the request's own.
func EncodeLogRange(r api.LogRange) *pb.LogRange {
	return &pb.LogRange{After: r.After, Id: r.ID, SkipGaps: r.SkipGaps, FromEnd: r.FromEnd}
}

// EncodeLogPage returns nil for nil.
func EncodeLogPage(p *api.LogPage) *pb.LogPage {
	if p == nil {
		return nil
	}
	wire := &pb.LogPage{Id: p.ID, First: p.First, Last: p.Last, Keep: p.Keep, TtlMs: Milliseconds(p.TTL), Entries: make([]*pb.LogEntry, len(p.Entries))}
	for i, e := range p.Entries {
		wire.Entries[i] = &pb.LogEntry{Value: e.Value, Sum: e.Sum, Writer: []byte(e.Writer), Time: e.Time}
	}
	return wire
}
