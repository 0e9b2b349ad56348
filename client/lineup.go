package client

import (
	"slices"
	"time"
)

// lineup is the addresses that a race has yet to try. One that is no advised server's own may be a load balancer's,
// and lead to another server each time. So while its hellos go unanswered, it is tried again after the others.
type lineup struct {
	fresh, again []string
	advised      []string
	until        time.Time // of trying again
}

func (l *lineup) empty() bool {
	return len(l.fresh) == 0 && (len(l.again) == 0 || time.Now().After(l.until))
}

// take returns "" if no address is left.
func (l *lineup) take() (address string) {
	switch {
	case l.empty():
		return ""
	case len(l.fresh) > 0:
		address, l.fresh = l.fresh[0], l.fresh[1:]
	default:
		address, l.again = l.again[0], l.again[1:]
	}
	if !slices.Contains(l.advised, address) {
		l.again = append(l.again, address)
	}
	return address
}

// failed drops an address that has refused an attempt, rather than left it unanswered.
func (l *lineup) failed(address string, took time.Duration) {
	if took < minDialTimeout/2 {
		l.again = slices.DeleteFunc(l.again, func(other string) bool { return other == address })
	}
}

// answered ends the repeats, which would keep the client from a server that it can fall back on.
func (l *lineup) answered() { l.until = time.Time{} }
