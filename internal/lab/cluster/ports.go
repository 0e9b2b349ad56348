package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
)

// Ports are dealt in blocks of four: three for a server, and one on which this
// process listens. That tells other runs on the machine that the block is
// taken, even while its server is down, and can't outlive us as a lock file could.
const (
	blockSize = 4
	portRange = 16384
	blocks    = portRange / blockSize
)

// firstPort begins a range that the kernel doesn't give to outgoing connections,
// one of which could otherwise take a server's port while it restarts.
var firstPort = func() int {
	var low, high int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err == nil && low < 2*portRange && high < 3*portRange {
		return 3 * portRange
	}
	return portRange // below where Linux and macOS begin by default
}()

// nextBlock only moves on, so that a run is slow to reuse an address by accident.
var nextBlock atomic.Int64

func init() { nextBlock.Store(rand.Int64N(blocks)) }

// Ports are one server's three ports.
type Ports struct{ Native, RESP, HTTP int }

// ReservePorts finds three ports that are free for TCP and UDP, and keeps other
// callers off them until release. They are the lowest from base, unless it is zero.
func ReservePorts(base int) (ports Ports, release func(), err error) {
	for i := range blocks {
		first := base + i*blockSize
		if base == 0 {
			first = firstPort + int(nextBlock.Add(1)%blocks)*blockSize
		}
		var guard net.Listener
		if guard, err = net.Listen("tcp", loopback(first+blockSize-1)); err != nil {
			continue
		}
		if free(first) && free(first+1) && free(first+2) {
			return Ports{first, first + 1, first + 2}, sync.OnceFunc(func() { guard.Close() }), nil
		}
		guard.Close()
	}
	return Ports{}, nil, fmt.Errorf("no free ports: %w", err)
}

// quarantine is how many removed servers' ports the cluster keeps reserved. The
// servers that remain go on calling their --join seeds, and another
// run's servers there would be disturbed. A PortBase is a range of one's own.
func (c *Cluster) quarantine() int {
	if c.opts.PortBase != 0 {
		return 0
	}
	return 128
}

// releaseRetired frees the ports of all but the last servers to be removed.
func (c *Cluster) releaseRetired(keep int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; len(c.retired) > keep; c.retired = c.retired[1:] {
		c.retired[0]()
	}
}

// reserveAgain does its best to hold a block that an earlier process reserved.
func (p Ports) reserveAgain() (release func()) {
	guard, err := net.Listen("tcp", loopback(p.Native+blockSize-1))
	if err != nil {
		return func() {}
	}
	return sync.OnceFunc(func() { guard.Close() })
}

func (p Ports) preferring(wish Ports) Ports {
	ifFree := func(port int) int {
		if port == 0 || !free(port) {
			return 0
		}
		return port
	}
	return Ports{cmp.Or(ifFree(wish.Native), p.Native), cmp.Or(ifFree(wish.RESP), p.RESP), cmp.Or(ifFree(wish.HTTP), p.HTTP)}
}

func free(port int) bool {
	// A child that is between fork and exec holds a copy of our sockets, and
	// would keep the port taken for a moment after we had found it free.
	spawning.Lock()
	defer spawning.Unlock()
	tcp, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", loopback(port))
	if err != nil {
		return false
	}
	udp.Close()
	return true
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
