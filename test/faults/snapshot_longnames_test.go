package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func TestLongNamesTakeNothingFromASnapshotsValues(t *testing.T) {
	g := startGameSpace(t)
	snapshot := func(nameBytes int) error {
		names := make([]string, 128)
		for i := range names {
			names[i] = fmt.Sprintf("{p}%0*d", nameBytes-len("{p}"), i)
			g.commit(client.Put(names[i], make([]byte, client.MaxValue/len(names))))
		}
		objects, err := g.game.Snapshot(bounded(t), names...)
		if err == nil && len(objects) != len(names) {
			t.Errorf("the snapshot has %d objects", len(objects))
		}
		return err
	}
	must(t, snapshot(20))
	if err := snapshot(250); errors.Is(err, client.ErrInvalid) {
		t.Errorf("values that fit the limit are refused: %v", err)
	} else {
		must(t, err)
	}
	must(t, snapshot(client.MaxName))
}

// smallFrames takes Hello.large_frames out of a client's hello.
type smallFrames struct{ net.Conn }

func (c smallFrames) Write(p []byte) (int, error) {
	in, req := frame.NewReader(bytes.NewReader(p), len(p)), new(pb.Request)
	if _, err := in.Next(); err != nil || in.Hello(req) != nil {
		return c.Conn.Write(p)
	}
	req.Hello.LargeFrames = false
	batch := frame.NewBatch()
	batch.Add(req, nil)
	return len(p), batch.Send(c.Conn)
}

func TestAnEarlierClientIsSentNoSnapshotThatItCannotTake(t *testing.T) {
	g := startGameSpace(t)
	names := make([]string, 128)
	for i := range names {
		names[i] = fmt.Sprintf("{p}%01000d", i)
		g.commit(client.Put(names[i], make([]byte, client.MaxValue/len(names))))
	}
	earlier := dial(t, g.Target(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return smallFrames{conn}, err
	})).Space("game")
	_, err := earlier.Snapshot(bounded(t), names[:100]...)
	must(t, err)
	if _, err := earlier.Snapshot(bounded(t), names...); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a snapshot that needs a large frame gives %v", err)
	}
}
