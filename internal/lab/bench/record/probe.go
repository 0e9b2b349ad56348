package record

import "time"

// Probe is what package probe saw of one machine.
type Probe struct {
	Machine  string
	Readings []Reading
}

// Reading covers about a second, or the whole of a longer stall.
type Reading struct {
	From, Until  float64
	Late         time.Duration // the most by which a short sleep overran
	Touch        time.Duration // the longest that a few pages of fresh memory took
	Sync         time.Duration // the longest that the disk took to sync one page
	Busy, Stolen float64       // shares of the processors' time; Busy includes what a virtual machine's host withheld
}
