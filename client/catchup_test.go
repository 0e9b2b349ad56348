package client

import (
	"context"
	"testing"
	"time"
)

func TestTheTimeToCatchUpCountsFromFindingTheNextServer(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, foundAgo := range []time.Duration{0, catchUp} {
		cn := &conn{client: &Client{session: &session{}}, opened: time.Now().Add(-foundAgo)}
		cn.client.pace.alarms, cn.client.pace.lastAlarm = 1, time.Now().Add(-catchUp)
		cn.attempts.Store(maxUnderWay)
		if room := cn.awaitRoom(ended); room != (foundAgo > 0) {
			t.Errorf("a full connection that was opened %v ago has room: %v", foundAgo, room)
		}
	}
}
