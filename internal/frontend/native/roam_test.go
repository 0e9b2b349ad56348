package native_test

import (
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
