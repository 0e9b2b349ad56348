package client

import (
	"sync"

	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// These pools take most of what a plain call would leave to the collector. See journal/client-cost.md.
var (
	requests = sync.Pool{New: func() any { return new(pb.Request) }}
	noViews  = sync.Pool{New: func() any { return views{} }}
)

// recycle is for a call that has succeeded, and so is remembered nowhere. The bytes to which its messages refer are not reused.
func recycle(req *pb.Request, res *pb.Response) {
	*req = pb.Request{}
	requests.Put(req)
	frame.Recycle(res)
}
