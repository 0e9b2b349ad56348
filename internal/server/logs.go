package server

import (
	"cmp"
	"context"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/engine"
)

// readLog is Do for a ReadLog, which is made of other reads.
func (s *Server) readLog(req api.Request, done func(api.Result)) {
	if err := req.Validate(); err != nil {
		done(api.Result{Err: err})
		return
	}
	deadline := time.Now().Add(min(cmp.Or(max(req.Timeout, 0), api.DefaultTimeout), api.MaxTimeout))
	reader := api.LogReader{Do: s.engine.Do, Name: req.Name, Payer: req.Payer, Left: func() time.Duration { return time.Until(deadline) }}
	reader.Read(*req.Log, func(page *api.LogPage, err error) {
		if err != nil {
			done(api.Result{Err: err})
		} else {
			done(api.Result{Receipt: &api.Receipt{Log: page}})
		}
	})
}

// mostLogGap tells the tombstones of an earlier log of the same name from a log's own entries.
const mostLogGap = 1 << 24

// rebuildHead makes a head for the entries that a log has. None can be added meanwhile, since that needs the lost one.
// An older head would lack the latest entries, and give their numbers out again, so it serves only for the numbering and the Retention.
func (s *Server) rebuildHead(ctx context.Context, shard quorum.Shard, name string, lost register.Tag, older register.Value) (register.Value, error) {
	h, first := logs.New(lost.Time), uint64(0)
	req := node.Request{Op: node.Index, Name: logs.Prefix(logs.Owner(name)), Limit: node.MaxScan, Timeout: api.DefaultTimeout} // which deletes nothing that is overdue
	for more := true; more; {
		page, err := s.askNode(ctx, func(done func(node.Reply)) { s.node.DoInShard(shard, req, done) })
		if err != nil || page.Status != register.OK {
			return register.Value{}, engine.ErrNoQuorum
		}
		for _, e := range page.Entries {
			if index, isEntry := logs.Index(e.Name); isEntry {
				if first == 0 || index-h.Last > mostLogGap {
					first = index
				}
				h = logs.Around(first, index)
			}
			req.After = e.Name
		}
		more = page.More
	}
	old, _ := logs.Decode(older.Data)
	if old.Base < first && first <= old.Last {
		h.Base = old.Base
	}
	h.Restored, h.Retention = lost.Time, old.Retention
	data := h.Encode()
	return register.Value{Data: data, Sum: api.Checksum(data)}, nil
}
