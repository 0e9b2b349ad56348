package native

import (
	"testing"
	"testing/synctest"
	"time"
)

// No client has yet come back to say that the holder is full, as when it is short of CPU.
func TestRelaysSendAHolderABoundedCrowdHoweverSlowItIs(t *testing.T) {
	for _, servers := range []int{2, 8, 20} {
		synctest.Test(t, func(t *testing.T) {
			relay := new(crowds).join(place{})
			sentByAll := func() (sent int) {
				for began := time.Now(); time.Since(began) < fullFor; time.Sleep(10 * time.Millisecond) {
					if relay.invite(servers) {
						sent += servers - 1
					}
				}
				return sent
			}
			for period := range 2 {
				if sent := sentByAll(); sent < MaxResidents || sent > mostInvited {
					t.Errorf("in period %d, a region of %d sent its holder %d clients", period, servers, sent)
				}
			}
		})
	}
}
