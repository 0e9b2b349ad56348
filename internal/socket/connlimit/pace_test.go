package connlimit

import (
	"testing"
	"time"

	"golang.org/x/time/rate"
)

func TestHandshakesTakeOnlySpareCPUButNeverStop(t *testing.T) {
	const cost = 600 * time.Microsecond
	var p pace
	now, used := time.Now(), time.Duration(0)
	// Each load follows the one before, so that what is saved or owed carries over.
	for _, load := range []struct {
		share       float64 // of the cores, that connected clients take
		least, most int     // handshakes in a second for each core
	}{{0, 800, fastHandshakes}, {0.8, slowHandshakes, slowHandshakes + 40}, {0.2, 450, 550}} {
		started := 0
		for end := now.Add(time.Second); now.Before(end); started++ {
			gap := time.Duration(float64(time.Second) / float64(p.rate(now, used)))
			now, used = now.Add(gap), used+cost+time.Duration(load.share*float64(cores)*float64(gap))
		}
		if started < load.least*cores || started > load.most*cores {
			t.Errorf("%d handshakes started in a second on %d cores of which clients took %v", started, cores, load.share)
		}
	}
}

func TestABusyServerTakesOneCrowdQuickly(t *testing.T) {
	var p pace
	now, used := time.Now(), time.Duration(0)
	crowd := func() (quick int) {
		for range 2 * crowdHandshakes * cores {
			used += time.Second // whatever was spare has gone
			if p.rate(now, used) > rate.Limit(slowHandshakes*cores) {
				quick++
			}
		}
		return quick
	}
	p.rate(now, used)
	first, second := crowd(), crowd()
	now, used = now.Add(time.Minute), used+time.Hour
	if later := crowd(); first != crowdHandshakes*cores || second != 0 || later != first {
		t.Errorf("%d handshakes were quick, then %d, and %d a minute later", first, second, later)
	}
}
