//go:build !linux

package store

import "time"

func (b *bell) ring() { b.rung.Wake() }

// await returns once the bell is rung, or after d at the latest.
func (b *bell) await(d time.Duration) {
	select {
	case <-b.rung:
		b.ring()
	case <-time.After(d):
	}
}
