package placement

import (
	"testing"
	"time"
)

func TestARestartedHistoryKnowsAServerThatWasUp(t *testing.T) {
	h := NewHistory(0)
	h.Observe(Live, time.Second)
	h.Restart(2 * time.Second)
	h.Observe(Absent, 3*time.Second)
	if h.Observe(Live, 4*time.Second); !h.Returned() {
		t.Error("the end of a cut looks like a first start")
	}
}
