package client

import (
	"time"

	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// stream is a watch's subscription on one connection.
type stream struct {
	cn      *conn
	id      uint64
	started time.Time
	// latest holds the newest response that hasn't been taken. It is closed when
	// the connection is retired, or the application has fallen too far behind.
	latest chan *pb.Response
}

func (cn *conn) subscribe(req *pb.Request) *stream {
	s := &stream{cn: cn, started: time.Now(), latest: make(chan *pb.Response, 1)}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.retired {
		close(s.latest)
		return s
	}
	if cn.streams == nil {
		cn.streams = make(map[uint64]*stream)
	}
	s.id = cn.enqueue(&call{req: req})
	cn.streams[s.id] = s
	cn.guard()
	return s
}

func (s *stream) cancel() {
	cn := s.cn
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.streams[s.id] == s {
		s.unwatch()
	}
}

// unwatch needs the connection's mutex, as does offer.
func (s *stream) unwatch() {
	delete(s.cn.streams, s.id)
	s.cn.enqueue(&call{req: &pb.Request{Id: s.id, Op: pb.Op_OP_UNWATCH}})
}

// offer replaces the response that hasn't been taken, or for a place merges the two. It reports
// whether the server gave the watch up after trying for some time, as one that is cut off does.
func (s *stream) offer(res *pb.Response) (failing bool) {
	select {
	case earlier := <-s.latest:
		if len(earlier.Entries) > 0 && res.Code == pb.Code_CODE_OK {
			res.Entries = mergeEntries(earlier.Entries, res.Entries)
		}
	default:
	}
	if len(res.Entries) > maxUntaken {
		s.unwatch()
		close(s.latest)
		return false
	}
	s.latest <- res
	return res.Code == pb.Code_CODE_UNAVAILABLE && time.Since(s.started) > slowFailure
}
