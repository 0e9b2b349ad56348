package gossip

import (
	"time"

	"github.com/hashicorp/memberlist"
)

// These only decide how fast news travels. The reasons are in journal/mesh.md.
const (
	probeEvery    = 650 * time.Millisecond
	streamTimeout = 5 * time.Second

	// An answer over a new stream waits on about wakesPerStream wake-ups, at both
	// ends. The worst delay of one is forgotten by one part in latenessMemory at each upkeep.
	wakesPerStream = 25
	latenessMemory = 16

	// After hearing nobody for staleAfter, a server stops trusting its list. That is
	// sooner than memberlist would declare a death that nobody has confirmed.
	staleAfter = 4 * time.Second
	// After its digest has differed from every other for mismatchAfter, a server
	// exchanges whole lists with a peer.
	mismatchAfter = 750 * time.Millisecond
	// A long list is dear to swap, and servers short of CPU differ all the more.
	// So a large cluster waits mismatchPerMember for each member instead.
	mismatchPerMember = 12 * time.Millisecond
	// bytesEvery, times the number of members, is how often one of them may
	// spread a new size. The cluster's rate of news thus stays flat as it grows.
	bytesEvery = 500 * time.Millisecond
	// A change of under slightBytes, or of one part in slightShare, waits longer.
	slightBytes = 1 << 20
	slightShare = 50

	// This many founders say at once that they have joined their
	// cluster. The nth of the others waits n² times timing.SlowPoll.
	announcers = 16

	// firstSeeds are tried at once by a server that is alone, and twice as many each time after.
	firstSeeds = 3

	// seekRate is how often a second the whole cluster tries each absent
	// address. It falls off for those that have been gone longer than freshLoss.
	seekRate  = 2.0
	freshLoss = 5 * time.Minute
	// seekMissingEvery is how often a server that some shard can't do without is tried, whatever has happened before.
	seekMissingEvery = 10 * time.Second
	maxLost          = 256
	maxAttempts      = 64

	// gossipNodes hear each round of gossip, so an item is passed on in one round.
	gossipNodes = 12

	maxPacket   = 1400
	packetQueue = 256
)

func tuned() *memberlist.Config {
	c := memberlist.DefaultWANConfig()
	c.ProbeInterval = probeEvery
	c.ProbeTimeout = 350 * time.Millisecond
	c.SuspicionMult = 3
	c.SuspicionMaxTimeoutMult = 2
	c.AwarenessMaxMultiplier = 2
	c.GossipInterval = 200 * time.Millisecond // wakes the process even when there is no news
	c.GossipNodes = gossipNodes
	c.GossipToTheDeadTime = 15 * time.Second
	c.PushPullInterval = 30 * time.Second
	c.TCPTimeout = streamTimeout
	c.EnableCompression = false // it builds an LZW table for every packet
	c.UDPBufferSize = maxPacket - envelopeSize
	return c
}
