package client

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// stream is a watch's subscription on one connection.
type stream struct {
	cn      *conn
	id      uint64
	name    []byte // or a place's prefix
	started time.Time
	// latest holds the newest response that hasn't been taken. It is closed when
	// the connection is retired, something is damaged, or the application has fallen too far behind.
	latest chan pushed

	// The connection's mutex guards these.
	parts []byte   // of a response that is still arriving
	names []string // by number
}

// pushed is a watch's response, with all its entries unpacked.
type pushed struct {
	*pb.Response
	entries  []placeEntry
	logBytes int
}

type placeEntry struct {
	name           string
	version, value []byte
	deleted        bool
}

func (cn *conn) subscribe(req *pb.Request) *stream {
	s := &stream{cn: cn, name: req.Name, started: time.Now(), latest: make(chan pushed, 1)}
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

// acknowledge tells the server that its events have got this far.
func (cn *conn) acknowledge() {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if !cn.retired {
		cn.enqueue(&call{req: &pb.Request{Op: pb.Op_OP_ACK}})
	}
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

// offer replaces the response that hasn't been taken, or for a place or a log merges the two. It reports
// whether the server gave the watch up after trying for some time, as one that is cut off does.
func (s *stream) offer(arrived *pb.Response) (failing bool) {
	if s.parts = append(s.parts, arrived.Part...); len(arrived.Part) > 0 && !arrived.LastPart {
		return false
	}
	res, intact := s.decode(arrived)
	res.logBytes = logBytes(res.Log)
	select {
	case earlier := <-s.latest:
		if earlier.Log != nil && !joinPages(earlier, &res) {
			s.latest <- earlier
			intact = false
		}
		if len(earlier.entries) > 0 && res.Code == pb.Code_CODE_OK {
			res.entries = mergeEntries(earlier.entries, res.entries)
		}
		res.Kept = append(earlier.Kept, res.Kept...)
	default:
	}
	if !intact || len(res.entries) > maxUntaken {
		s.unwatch()
		close(s.latest)
		return false
	}
	s.latest <- res
	return res.Code == pb.Code_CODE_UNAVAILABLE && time.Since(s.started) > slowFailure
}

func (s *stream) decode(res *pb.Response) (_ pushed, intact bool) {
	if intact = true; res.LastPart {
		res = &pb.Response{}
		intact, s.parts = res.UnmarshalVT(s.parts) == nil, nil
	}
	entries := make([]placeEntry, 0, len(res.Entries)+min(len(s.names), len(res.Packed)/64+1))
	for _, e := range res.Entries {
		name := string(e.Name)
		if !e.Deleted && api.Checksum(e.Value) != e.Sum || e.Number > api.MaxPlaceObjects {
			return pushed{Response: res}, false
		} else if e.Number != 0 {
			s.names = append(s.names, make([]string, max(0, int(e.Number)+1-len(s.names)))...)
			s.names[e.Number] = name
		}
		entries = append(entries, placeEntry{name, e.Version, e.Value, e.Deleted})
	}
	if len(res.Packed) == 0 {
		return pushed{Response: res, entries: entries}, intact
	}
	err := frame.Unpack(res.Packed, func(number uint64, version, value []byte) {
		if intact = intact && number < uint64(len(s.names)) && s.names[number] != ""; intact {
			both, n := slices.Concat(version, value), len(version) // a copy, or one value would keep a whole frame in memory
			entries = append(entries, placeEntry{name: s.names[number], version: both[:n:n], value: both[n:]})
		}
	})
	return pushed{Response: res, entries: entries}, intact && err == nil
}
