package client_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// dialBeforeSpaces leaves in a server's answer to the hello only what servers said before there were spaces.
func dialBeforeSpaces(ctx context.Context, address string) (net.Conn, error) {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		for in := frame.NewReader(server, 4<<10); ; {
			if _, err := in.Next(); err != nil {
				return
			}
			res, _ := in.Response()
			if len(res.Connection) > 0 {
				res = &pb.Response{Id: res.Id, Advice: res.Advice, FrameChecksums: res.FrameChecksums, Connection: res.Connection, Withdraws: true}
			}
			batch := frame.NewBatch().Checksummed(in.Checksummed())
			if batch.Add(res, nil); batch.Send(far) != nil {
				return
			}
		}
	}()
	return relayed{server, near}, nil
}

// The fake's listings, like those of a server from before spaces, take a space for part of the prefix.
func TestAListingInASpaceFailsAtAServerThatKnowsNone(t *testing.T) {
	db := dial(t, frontendtest.NewCluster(t).Add("a").Address, client.WithDialer(dialBeforeSpaces))
	put(t, db, "x", "v")
	if page, err := db.ListPage(withDeadline(t), "", "", 0); err != nil || len(page.Names) != 1 {
		t.Fatalf("the default space has %q: %v", page.Names, err)
	}
	if page, err := db.Space("paris").ListPage(withDeadline(t), "", "", 0); err == nil {
		t.Errorf("a space that doesn't exist lists as %q", page.Names)
	} else if wantKind(t, err, client.ErrInvalid); !errors.Is(err, client.ErrNoSuchSpace) {
		t.Errorf("got %v, want no such space", err)
	}
}
