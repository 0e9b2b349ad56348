package frame

import (
	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// DecodeLogRange is where an OP_FOLLOW or an OP_READ_LOG starts.
func DecodeLogRange(wire *pb.Request) api.LogRange {
	return api.LogRange{After: wire.Log.GetAfter(), ID: wire.Log.GetId(), SkipGaps: wire.Log.GetSkipGaps(), Limit: int(min(wire.Limit, api.MaxLogPage))}
}

// EncodeLogPage returns nil for nil.
func EncodeLogPage(p *api.LogPage) *pb.LogPage {
	if p == nil {
		return nil
	}
	wire := &pb.LogPage{Id: p.ID, First: p.First, Last: p.Last, Entries: make([]*pb.LogEntry, len(p.Entries))}
	for i, e := range p.Entries {
		wire.Entries[i] = &pb.LogEntry{Value: e.Value, Sum: e.Sum}
	}
	return wire
}
