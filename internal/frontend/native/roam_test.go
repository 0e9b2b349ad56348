package native_test

import (
	"sync"
	"testing"

	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestAClientsNextConnectionEndsItsEarlierWatches(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	watcher := func(key uint32, followsPlaces bool) *raw {
		c := connect(t, s)
		c.want(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, Key: key, FollowPlaces: followsPlaces}}, pb.Code_CODE_OK)
		c.want(&pb.Request{Id: 2, Op: pb.Op_OP_WATCH, Name: []byte("door")}, pb.Code_CODE_NOT_FOUND)
		return c
	}
	left, other, link := watcher(1, true), watcher(2, true), watcher(3, false)
	ping := &pb.Request{Id: 3, Op: pb.Op_OP_PING}
	for _, c := range []*raw{watcher(1, true), watcher(3, false), other, link} {
		c.want(ping, pb.Code_CODE_OK)
	}
	left.Write(encode(ping))
	if res := left.receive(); res.Id != 2 || res.Code != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("the connection that was left got %v", res)
	}
}

// Each client's earlier connection is still starting watches when its next one takes over.
func TestACrowdStartsWatchingOnABusyServer(t *testing.T) {
	cluster := frontendtest.NewCluster(t)
	cluster.Helped = true
	s := cluster.Add("a")
	watch := func(id uint64) *pb.Request { return &pb.Request{Id: id, Op: pb.Op_OP_WATCH, Name: []byte("door")} }
	const clients, rounds, more = 100, 10, 20
	var earlier [clients]*raw
	for range rounds {
		var next [clients]*raw
		for i := range next {
			next[i] = connect(t, s)
			next[i].want(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, Key: uint32(1 + i), FollowPlaces: true}}, pb.Code_CODE_OK)
		}
		var sent sync.WaitGroup
		for i, c := range next {
			sent.Go(func() {
				for id := uint64(0); id < more && earlier[i] != nil; id++ {
					earlier[i].Write(encode(watch(10 + id)))
				}
			})
			sent.Go(func() { c.Write(encode(watch(2), watch(3))) })
		}
		sent.Wait()
		for i, c := range next {
			if a, b := c.receive(), c.receive(); a.Id+b.Id != 2+3 || a.Code != pb.Code_CODE_NOT_FOUND || b.Code != pb.Code_CODE_NOT_FOUND {
				t.Fatalf("a new connection's watches got %v and %v", a, b)
			}
			if left := earlier[i]; left != nil {
				for res := left.receive(); res.Id != 2 || res.Code != pb.Code_CODE_UNAVAILABLE; {
					res = left.receive()
				}
				left.Close()
			}
		}
		earlier = next
	}
}
