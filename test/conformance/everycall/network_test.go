package everycall

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// network delays answers, and loses some with their connection. It holds some requests up until their client has moved on, and then delivers them.
type network struct {
	seed  uint64
	dials atomic.Uint64
	links sync.WaitGroup // until all that the client has sent has arrived
}

func (n *network) dial(ctx context.Context, address string) (net.Conn, error) {
	far, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	clients, near := net.Pipe()
	up, down := rand.New(rand.NewPCG(n.seed, n.dials.Add(1))), rand.New(rand.NewPCG(n.seed, n.dials.Add(1)))
	sent := make(chan []byte, 1000)
	go func() {
		defer close(sent)
		eachPiece(near, func(piece []byte) { sent <- piece })
	}()
	n.links.Go(func() {
		defer far.Close()
		for piece := range sent {
			if up.IntN(150) == 0 {
				time.Sleep(time.Duration(400+up.IntN(500)) * time.Millisecond)
			}
			far.Write(piece)
		}
		time.Sleep(200 * time.Millisecond) // a server starts no write whose caller has hung up
	})
	go func() {
		defer near.Close()
		eachPiece(far, func(piece []byte) {
			switch fate := down.IntN(300); {
			case fate == 0:
				near.Close()
			case fate < 30:
				time.Sleep(time.Duration(fate) * time.Millisecond)
			}
			near.Write(piece)
		})
	}()
	return clients, nil
}

func eachPiece(from net.Conn, take func([]byte)) {
	for {
		piece := make([]byte, 4096)
		n, err := from.Read(piece)
		if err != nil {
			return
		}
		take(piece[:n])
	}
}
