package health

// Cause is why a server is sick. The numbers are part of gossip's format.
type Cause uint8

const (
	Well Cause = iota
	SlowCPU
	SlowDisk
	SlowLink
	LargePackets // its peers are heard, but none answers a probe
	NoLink       // nothing is heard of the peers that gossip lists
	Flapping     // it is prompt just now, but has not stayed so before
)

// Reason is the cause in an operator's words, and is empty for Well.
func (c Cause) Reason() string {
	switch c {
	case Well:
		return ""
	case SlowCPU:
		return "short of CPU"
	case SlowDisk:
		return "slow disk"
	case LargePackets:
		return "link drops large packets"
	case NoLink:
		return "no TCP connection to its peers"
	case Flapping:
		return "keeps failing and recovering"
	}
	return "slow or lossy link"
}

// Sickness is a server's verdict on itself, which gossip spreads. The zero Sickness is well.
type Sickness struct {
	Cause   Cause
	Cut     bool // no probe gets through just now, so it can take no part in a call
	Lasting bool // it should lose its seats. Package placement decides whether it does
	Hung    bool // a sync has lately taken so long that calls can't wait for it. That alone is no sickness, since every disk may be as slow
	Lagging bool // it is much slower than the other regions (lagging.go). That alone is no sickness

	Strained bool // its clients should go to its neighbours (strain.go). Nor is that a sickness
}

// Sick reports whether there is a verdict.
func (s Sickness) Sick() bool { return s.Cause != Well }

// Reason is what an operator is told, and is empty if nothing is wrong.
func (s Sickness) Reason() string {
	if s.Hung && !s.Sick() {
		return SlowDisk.Reason()
	}
	return s.Cause.Reason()
}
