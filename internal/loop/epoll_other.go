//go:build !linux || noepoll

package loop

func newPoller(l *Loop) (poller, error) { return newIdler(l), nil }
