package client

import (
	"math"
	"time"
)

// uplink bounds the followers of all of a client's chains by what its link has lately carried. What has
// been sent can't be merged, so more would only queue there. The order's mutex guards it.
type uplink struct {
	following int     // bytes
	drained   float64 // bytes of answered writes, fading with drainTime
	at        time.Time
	paced     float64 // bytes in drainTime, at the pace of the latest write. A client that writes seldom drains little, however fast its link
}

func (u *uplink) fade() {
	now := time.Now()
	u.drained, u.at = u.drained*math.Exp(-float64(now.Sub(u.at))/float64(drainTime)), now
}

func (u *uplink) hasRoom(bytes int) bool {
	u.fade()
	return u.following+bytes <= int(max(minFollowerBytes, u.drained, u.paced))
}

func (u *uplink) addFollower(bytes int) { u.following += bytes + writeOverhead }

func (u *uplink) removeFollower(bytes int) { u.following -= bytes + writeOverhead }

func (u *uplink) answered(bytes int, took time.Duration) {
	u.paced = min(float64(bytes)*float64(drainTime)/float64(max(took, time.Millisecond)), maxPacedFollowerBytes)
	u.fade()
	u.drained += float64(bytes + writeOverhead)
}
