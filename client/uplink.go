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
}

func (u *uplink) fade() {
	now := time.Now()
	u.drained, u.at = u.drained*math.Exp(-float64(now.Sub(u.at))/float64(drainTime)), now
}

func (u *uplink) hasRoom(bytes int) bool {
	u.fade()
	return u.following+bytes+writeOverhead <= max(minFollowerBytes, int(u.drained))
}

func (u *uplink) addFollower(bytes int) { u.following += bytes + writeOverhead }

func (u *uplink) removeFollower(bytes int) { u.following -= bytes + writeOverhead }

func (u *uplink) answered(bytes int) {
	u.fade()
	u.drained += float64(bytes + writeOverhead)
}
