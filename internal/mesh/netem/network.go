package netem

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Faults are what a test has done to one server. Its clients are unaffected.
type Faults struct {
	Delay    time.Duration // everything that it sends is this late
	Isolated bool          // it is silently cut off, both ways, from all servers but Except
	Except   []quorum.ServerID
}

// Network is one server's view of the emulated network. It also counts what
// the server sends.
type Network struct {
	start     time.Time
	region    string
	emulation Emulation
	faults    atomic.Pointer[faultsInForce]

	inRegion, acrossRegions atomic.Uint64
}

type faultsInForce struct {
	Faults
	replaced chan struct{}
}

// New returns the network as seen from region.
func New(region string, e Emulation) *Network {
	n := &Network{start: time.Now(), region: region, emulation: e}
	n.faults.Store(&faultsInForce{replaced: make(chan struct{})})
	return n
}

// Now is the monotonic time since New.
func (n *Network) Now() time.Duration { return time.Since(n.start) }

// Sleep waits for d, or until ctx ends.
func (n *Network) Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 && !wait.Sleep(ctx, d) {
		return ctx.Err()
	}
	return nil
}

// Path is the way to a region, and back.
func (n *Network) Path(region string) Path { return n.emulation.Path(n.region, region) }

// Lateness is the delay that a fault adds to everything sent.
func (n *Network) Lateness() time.Duration { return n.faults.Load().Delay }

// Cut reports whether a fault separates this server from id.
func (n *Network) Cut(id quorum.ServerID) bool { return n.faults.Load().cut(id) }

func (f *faultsInForce) cut(id quorum.ServerID) bool {
	return f.Isolated && !slices.Contains(f.Except, id)
}

// Reach waits until id is not cut off. Streams stall rather than lose bytes, as
// TCP does across a black hole.
func (n *Network) Reach(ctx context.Context, id quorum.ServerID) error {
	for f := n.faults.Load(); f.cut(id); f = n.faults.Load() {
		select {
		case <-f.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Count records bytes sent to a region.
func (n *Network) Count(region string, bytes int) {
	if region == n.region {
		n.inRegion.Add(uint64(bytes))
	} else {
		n.acrossRegions.Add(uint64(bytes))
	}
}

// Sent returns the totals of Count.
func (n *Network) Sent() (inRegion, acrossRegions uint64) {
	return n.inRegion.Load(), n.acrossRegions.Load()
}
