//go:build !linux || noepoll

package loop

// The build tag noepoll runs on Linux what other systems run, so that it can be tested there. It gains nothing else, and is off by
// default because a model of this work took 152 µs an operation with goroutines, against 90 with epoll. See journal/event-loop.md.

func newPoller(l *Loop) (poller, error) { return newIdler(l), nil }
