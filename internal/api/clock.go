package api

// Timekeeper is a backend whose Clock may be in doubt.
type Timekeeper interface {
	// AwaitTime waits briefly for the cluster to confirm the clock, and returns ErrUnavailable if it doesn't.
	AwaitTime() error
}

// ClockDoubt is why a server's time is not confirmed.
type ClockDoubt string

// The doubts.
const (
	TooFewClocks   ClockDoubt = "too_few_servers"
	ClocksDisagree ClockDoubt = "clocks_disagree"
	ClockDisputed  ClockDoubt = "disputed"
)

// Reason says what is wrong, and what ends the doubt.
func (d ClockDoubt) Reason() string {
	switch d {
	case TooFewClocks:
		return "too few servers have been heard since a start or a freeze; start or reconnect the others"
	case ClocksDisagree:
		return "the machines' clocks disagree; set them right, or start the servers that are down"
	case ClockDisputed:
		return "running servers keep different times; start the servers that are down, or restart the one whose machine lost time or gained it"
	}
	return string(d)
}
