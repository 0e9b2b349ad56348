package node

import "time"

// The cluster clock (Host.Time) jumps forward when it is confirmed, by its peers or by an operator.
// No answer depends on it. But updates and retries are dated by
// it, and make progress only if it keeps two rules:
//
//   - It never goes far back, even when every server restarts (Config.Clock).
//   - A jump doesn't count as time that has passed (jumpDetector).

// leastJump is the smallest step of the cluster clock that counts as a jump.
const leastJump = time.Second

// jumpDetector compares the cluster clock with the server's monotonic clock.
type jumpDetector struct {
	*env
	latest, beforeJump clockReading
}

type clockReading struct {
	offset   time.Duration // between the two clocks
	jumpedAt time.Duration
}

// sinceJump is how long the cluster clock has run without a jump. The server's
// start counts as one, because the clock may have jumped while it was down.
func (d *jumpDetector) sinceJump() time.Duration {
	now := d.Now()
	offset := time.Duration(d.host.Time())*time.Microsecond - now
	switch {
	case offset-d.latest.offset >= leastJump:
		d.beforeJump, d.latest.jumpedAt = d.latest, now
	case (offset - d.beforeJump.offset).Abs() < leastJump:
		// The last jump was none. Now stands still during an event, and the process paused in one.
		d.latest.jumpedAt = d.beforeJump.jumpedAt
	}
	d.latest.offset = offset
	return now - d.latest.jumpedAt
}
