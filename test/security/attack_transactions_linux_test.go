package security

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

const game = "game" // a space with transactions

func visitGame(t *testing.T) site {
	s := visit(t, clustertest.Start(t, options()))
	must(s.admin.CreateSpace(bounded(t), space.Space{Name: game, Shards: 2, Transactions: true}))(t)
	return s
}

// fillRoom returns the qualified names of so many of the largest objects.
func (s site) fillRoom(objects int) (names []string) {
	for i := range objects {
		name := fmt.Sprint("{room}/", i)
		must(s.admin.Space(game).Put(bounded(s.t), name, make([]byte, client.MaxValue)))(s.t)
		names = append(names, space.Qualify(game, name))
	}
	return names
}

func (s site) enterGame(grant auth.Grant) *frames {
	grant.Spaces, grant.Read = []string{game}, under("")
	return s.frames(s.native()).expect(hello(s.token(grant)), ok)
}

// withSteps has the same step for each name.
func withSteps(op pb.Op, update *pb.Update, names ...string) *pb.Request {
	req := &pb.Request{Op: op, Name: []byte(names[0])}
	for _, name := range names {
		req.Steps = append(req.Steps, &pb.Step{Name: []byte(name), Update: update})
	}
	return req
}

func TestAListingOfAReservedPrefixIsRefused(t *testing.T) {
	conn := visitGame(t).enterGame(auth.Grant{})
	conn.expect(request(list, space.Qualify(game, api.ReservedPrefix+"{room}/")), pb.Code_CODE_INVALID)
}

// Each burst is of a few kilobytes, and names a gigabyte.
func TestSmallTransactionsOnLargeValuesFitInMemory(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	const allowedMB = 600
	s := visitGame(t)
	names := s.fillRoom(32)
	absent := &pb.Update{Action: pb.Action_ACTION_CHECK, Condition: pb.Condition_CONDITION_ABSENT}
	before := s.memory("VmHWM")
	for kind, burst := range map[string][]*pb.Request{
		"snapshots that are too large": slices.Repeat([]*pb.Request{withSteps(pb.Op_OP_SNAPSHOT, nil, names...)}, 32),
		"snapshots that fit":           slices.Repeat([]*pb.Request{withSteps(pb.Op_OP_SNAPSHOT, nil, names[0])}, 1000),
		"commits that fail":            slices.Repeat([]*pb.Request{withSteps(pb.Op_OP_COMMIT, absent, names[0])}, 1000),
	} {
		conn := s.enterGame(auth.Grant{Subject: kind, Write: under("")})
		conn.send(burst...)
		for range burst {
			conn.next()
		}
		if grown := s.memory("VmHWM") - before; grown > allowedMB {
			t.Fatalf("%s: the server grew by %d MB", kind, grown)
		} else {
			t.Logf("%s: %d MB so far", kind, grown)
		}
	}
}

// Each request reads or stores what is worth minutes of the token's rate, and neither brings nor returns any of it.
func TestATransactionIsChargedForWhatItReadsAndStores(t *testing.T) {
	s := visitGame(t)
	names := s.fillRoom(3)
	for kind, req := range map[string]*pb.Request{
		"a snapshot that is too large": withSteps(pb.Op_OP_SNAPSHOT, nil, names...),
		"a change of expiry":           withSteps(pb.Op_OP_COMMIT, &pb.Update{Action: pb.Action_ACTION_EXPIRE, TtlMs: 3_600_000}, names[0]),
		"checks of many values":        withSteps(pb.Op_OP_COMMIT, &pb.Update{Action: pb.Action_ACTION_CHECK, Condition: pb.Condition_CONDITION_PRESENT}, names...),
	} {
		conn := s.enterGame(auth.Grant{Subject: kind, Write: under(""), Limits: auth.Limits{BytesPerSecond: 1000}})
		eventually(t, "the rate stops "+kind, func() bool {
			conn.send(req)
			return strings.Contains(conn.next().Error, "bytes a second")
		})
	}
}
