package client

import (
	"context"
	"net"
)

// An Option changes how Dial sets up a Client.
type Option func(*options)

type options struct {
	region    string
	prefer    string
	pinned    bool
	routing   bool
	unordered bool
	cache     int
	changed   func(connected bool)
	warn      func(message string)
	credentials
	dial func(ctx context.Context, address string) (net.Conn, error)

	shortOfCPU func() bool // a test may replace it
}

// WithRegion names the client's region, whose servers it uses while it can.
// The default is the region of the first server to answer.
func WithRegion(region string) Option { return func(o *options) { o.region = region } }

// WithServer makes the first connection to the given address if it answers.
// The client moves on from there as usual.
func WithServer(address string) Option { return func(o *options) { o.prefer = address } }

// Pinned keeps the client to the addresses given to Dial, even if those
// servers are leaving or not ready. It suits tools that ask about one server.
//
// It gains no speed, and none was measured. It is off by default because a pinned client
// can't move when its server dies. journal/client.md explains how a client chooses its server.
func Pinned() Option { return func(o *options) { o.pinned = true } }

// WithCache keeps up to so many bytes of the values read most recently. Every Get
// still asks the cluster and is just as atomic, but a value that hasn't changed
// isn't sent again.
//
// It saves bytes but no round trip, and that gain wasn't measured. It is off by default because it takes memory.
// Turn it on to read large values again that seldom change. journal/client.md is on this client, but has nothing on the cache.
func WithCache(bytes int) Option { return func(o *options) { o.cache = bytes } }

// WithConnectionChanges sets the function that is told whenever Connected changes after Dial.
// A move from one live server to another is no change. The function must return quickly, and must not call Close.
func WithConnectionChanges(changed func(connected bool)) Option {
	return func(o *options) { o.changed = changed }
}

// WithDialer replaces the function that opens TCP connections.
func WithDialer(dial func(ctx context.Context, address string) (net.Conn, error)) Option {
	return func(o *options) { o.dial = dial }
}
