package faults

import (
	"net"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// The attempt has the date of a new add, as a late one has once the clock has gone back. Only its connection is old.
func TestAnUpdateFromBeforeARecoveryIsRefusedByItsConnection(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 3, Shards: 4})
	all := c.Running()
	survivor, lost := all[0], []string{all[1].ID(), all[2].ID()}
	db := c.pinned(survivor)
	_, err := db.Put(bounded(t), "count", []byte("1"))
	must(t, err)
	c.awaitEqualCopies([]string{"count"})

	conn, err := net.Dial("tcp", survivor.Address)
	must(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte{frame.Magic})
	must(t, err)
	in := frame.NewReader(conn, 4096)
	send := func(req *pb.Request) {
		batch := frame.NewBatch()
		batch.Add(req, nil)
		must(t, batch.Send(conn))
	}
	next := func() *pb.Response {
		for must(t, conn.SetDeadline(time.Now().Add(waitLimit))); ; {
			_, err := in.Next()
			must(t, err)
			res, err := in.Response()
			if must(t, err); res.Id != 0 || res.Goodbye {
				return res
			}
		}
	}
	send(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version}})
	nonce := append([]byte(nil), next().Connection...)

	all[1].Kill()
	all[2].Kill()
	eventually(t, "the recovery", func() error { _, err := db.Recover(bounded(t), lost); return err })
	other := c.pinned(survivor)
	eventually(t, "updates to work", func() error { _, err := other.Add(bounded(t), "count", 0); return err })

	must(t, conn.SetDeadline(time.Now().Add(waitLimit)))
	now := uint64(time.Now().UnixMicro())
	send(&pb.Request{Id: 2, Op: pb.Op_OP_UPDATE, Name: []byte("count"), Update: &pb.Update{Action: pb.Action_ACTION_ADD, Delta: 10},
		Retry: &pb.Retry{Id: make([]byte, api.WriteIDSize), Born: now, Until: now + 2_000_000, Connection: nonce}})
	if res := next(); res.Code != pb.Code_CODE_UNAVAILABLE || res.Goodbye || !next().Goodbye {
		t.Fatalf("the add on the old connection got %v, or no goodbye after it", res)
	}
	// This client's connection is as old, and it opens another by itself.
	if total, err := db.Add(bounded(t), "count", 100); err != nil || total != 101 {
		t.Errorf("a client from before the recovery counts %d: %v", total, err)
	}
}
