package native_test

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"weak"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// withShutWindow returns a client that has been sent all the events that it may have unacknowledged.
func withShutWindow(t *testing.T, s *frontendtest.Server) *raw {
	c := connect(t, s)
	c.want(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, PacedEvents: true}}, pb.Code_CODE_OK)
	c.want(putRequest("large", make([]byte, api.MaxValue)), pb.Code_CODE_OK)
	c.Write(encode(&pb.Request{Id: 3, Op: pb.Op_OP_WATCH, Name: []byte("large")}))
	for sent := 0; sent < 64<<10; {
		sent += len(c.receive().Part)
	}
	return c
}

func (c *raw) ping() {
	c.Write(encode(&pb.Request{Id: 4, Op: pb.Op_OP_PING}))
	for c.receive().Id != 4 {
	}
}

func TestDroppedWatchesDontStopAConnection(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c := withShutWindow(t, s)
	var read atomic.Uint64
	s.Intercept(func(req api.Request, done func(api.Result)) {
		if done(api.Result{Err: api.ErrNotFound}); !req.Await {
			read.Add(1)
		}
	})
	const watches = frontend.MaxWatches - 1
	for round := range uint64(6) {
		first := 10 + round*watches
		for id := first; id < first+watches; id++ {
			c.Write(encode(&pb.Request{Id: id, Op: pb.Op_OP_WATCH, Name: fmt.Append(nil, id)}))
		}
		c.ping()
		frontendtest.Eventually(t, "every watch has an event", func() bool { return read.Load() >= (round+1)*watches })
		for id := first; id < first+watches; id++ {
			c.Write(encode(&pb.Request{Id: id, Op: pb.Op_OP_UNWATCH}))
		}
		c.ping()
	}
}

func TestADroppedWatchOfAPlaceFreesItsValues(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	c, other := withShutWindow(t, s), greeted(t, s)
	version := other.want(putRequest("{p}/x", []byte("v")), pb.Code_CODE_OK).Version
	values := make(chan weak.Pointer[byte], 1)
	s.Intercept(func(req api.Request, done func(api.Result)) {
		value := make([]byte, 1000)
		if req.Name == "{p}/x" && len(values) == 0 {
			values <- weak.Make(&value[0])
		}
		done(api.Result{Value: value, Version: version})
	})
	for _, watcher := range []*raw{c, other} {
		watcher.Write(encode(&pb.Request{Id: 5, Op: pb.Op_OP_WATCH_PLACE, Name: []byte("{p}/")}))
		c.ping()
	}
	other.receive() // so the first has been offered the state too
	for _, watcher := range []*raw{c, other} {
		watcher.Write(encode(&pb.Request{Id: 5, Op: pb.Op_OP_UNWATCH}))
	}
	value := <-values
	frontendtest.Eventually(t, "the value is collected", func() bool {
		runtime.GC()
		return value.Value() == nil
	})
}
