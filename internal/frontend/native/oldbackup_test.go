package native_test

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestABackupThatKnowsNoSpacesFailsOnceThereAreSome(t *testing.T) {
	s := frontendtest.NewCluster(t).Add("a")
	list := func(prefix string, limit uint32) *pb.Request {
		return &pb.Request{Id: 2, Op: pb.Op_OP_LIST, Name: []byte(prefix), Limit: limit}
	}
	greeted(t, s).want(list("", 1000), pb.Code_CODE_OK)
	if _, err := s.CreateSpace(t.Context(), api.Space{Name: "paris"}); err != nil {
		t.Fatal(err)
	}
	greeted(t, s).want(list("", 1000), pb.Code_CODE_INVALID)
	greeted(t, s).want(list("players/", 1000), pb.Code_CODE_INVALID)
	greeted(t, s).want(list("", 100), pb.Code_CODE_OK)
	greeted(t, s).want(list(space.Qualify("paris", ""), 1000), pb.Code_CODE_OK)

	recent := connect(t, s)
	recent.want(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version, PacedEvents: true}}, pb.Code_CODE_OK)
	recent.want(list("", 1000), pb.Code_CODE_OK)
}
