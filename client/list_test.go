package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// holdFirstPage relays a server's frames to a client. It keeps the first page back until release is closed.
func holdFirstPage(held, release chan struct{}) client.Option {
	var taken atomic.Bool
	return client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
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
				batch := frame.NewBatch().Checksummed(in.Checksummed())
				if batch.Add(res, nil); isFirstPage(res, &taken) {
					close(held)
					go func() { <-release; batch.Send(far) }()
				} else if batch.Send(far) != nil {
					return
				}
			}
		}()
		return relayed{server, near}, nil
	})
}

func isFirstPage(res *pb.Response, taken *atomic.Bool) bool {
	return len(res.Names) > 0 && !taken.Swap(true)
}

// relayed writes to a server, and reads from a relay.
type relayed struct {
	net.Conn
	in net.Conn
}

func (r relayed) Read(p []byte) (int, error) { return r.in.Read(p) }
func (r relayed) Close() error               { r.in.Close(); return r.Conn.Close() }

func TestAFullLastPageLeavesOutNoNameThatItsClientHasWritten(t *testing.T) {
	held, release := make(chan struct{}), make(chan struct{})
	c := dial(t, frontendtest.NewCluster(t).Add("a").Address, holdFirstPage(held, release))
	put(t, c, "a", "1")
	put(t, c, "b", "1")
	go func() {
		defer close(release)
		<-held
		if _, err := c.Put(withDeadline(t), "c", nil); err != nil {
			t.Error(err)
		}
	}()
	page, err := c.ListPage(withDeadline(t), "", "", 2)
	if err != nil || len(page.Names) > 2 || page.Cursor == "" && !slices.Contains(page.Names, "c") {
		t.Errorf("after c was written, a page of 2 was %+v, %v", page, err)
	}
}
