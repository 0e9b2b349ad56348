package main

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Each member advertises a relay as its peer address. The relays run in this
// process, so etcd isn't charged for them, and they take their delays, jitter
// and faults from the code that delays Theseus.

const (
	chunkBytes = 256 << 10
	// Far more than are ever under way, so that a relay doesn't limit throughput.
	chunksUnderWay = 1 << 14
)

// link is one connection through a member's relay.
type link struct {
	owner *member
	// Nil until a request names the member that dialled. Raft's requests all do;
	// only health probes and version checks don't, and they pass undelayed.
	dialler atomic.Pointer[member]
}

type chunk struct {
	data     []byte
	due      time.Duration // by the owner's pacer
	from, to *member
}

func (m *member) serveRelay(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var links sync.WaitGroup
	defer links.Wait()
	for {
		outer, err := listener.Accept()
		if err != nil {
			return
		}
		links.Go(func() { (&link{owner: m}).serve(ctx, outer) })
	}
}

func (l *link) serve(ctx context.Context, outer net.Conn) {
	defer outer.Close()
	inner, err := net.Dial("tcp", l.owner.peerListen)
	if err != nil {
		return // the member is down
	}
	defer inner.Close()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() {
		outer.Close()
		inner.Close()
	})
	var wg sync.WaitGroup
	carry := func(from, to net.Conn, inward bool) {
		queue := make(chan chunk, chunksUnderWay)
		wg.Go(func() { l.collect(ctx, from, queue, inward) })
		wg.Go(func() {
			l.deliver(ctx, queue, to)
			hangUp()
		})
	}
	carry(outer, inner, true)
	carry(inner, outer, false)
	wg.Wait()
}

func (l *link) collect(ctx context.Context, in net.Conn, queue chan<- chunk, inward bool) {
	defer close(queue)
	buffer := make([]byte, chunkBytes)
	for {
		n, err := in.Read(buffer)
		if err != nil {
			return
		}
		c := chunk{data: slices.Clone(buffer[:n]), from: l.owner}
		if inward && l.dialler.Load() == nil {
			l.dialler.Store(l.owner.etcdCluster.sender(c.data))
		}
		if c.to = l.dialler.Load(); inward {
			c.from, c.to = c.to, c.from
		}
		if c.from != nil && c.to != nil {
			c.from.network.Count(c.to.region, n)
			c.due = l.owner.network.Now() + c.from.network.Path(c.to.region).Draw() + c.from.network.Lateness()
		}
		select {
		case queue <- c:
		case <-ctx.Done():
			return
		}
	}
}

func (l *link) deliver(ctx context.Context, queue <-chan chunk, out net.Conn) {
	network := l.owner.network
	for c := range queue {
		// Go's timers are up to a millisecond late in an idle process, so the kernel times the last of the wait.
		err := network.Sleep(ctx, c.due-network.Now()-time.Millisecond)
		if left := c.due - network.Now(); err == nil && left > 0 {
			syscall.Select(0, nil, nil, nil, new(syscall.NsecToTimeval(int64(left))))
		}
		if err != nil || !c.crosses(ctx) {
			return
		}
		if _, err := out.Write(c.data); err != nil {
			return
		}
	}
}

// crosses waits until neither end is cut off from the other.
func (c chunk) crosses(ctx context.Context) bool {
	return c.from == nil || c.to == nil ||
		c.from.network.Reach(ctx, c.to.number) == nil && c.to.network.Reach(ctx, c.from.number) == nil
}

// sender finds the member that an HTTP request from a peer names as its sender.
func (c *etcdCluster) sender(request []byte) *member {
	for _, m := range c.where(anyone) {
		if bytes.Contains(request, []byte("\r\nX-Peerurls: http://"+m.peer+"\r\n")) {
			return m
		}
	}
	return nil
}
