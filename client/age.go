package client

import (
	"sync/atomic"
	"time"
)

// freshest tells when an answer was made, by this machine's clock. An answer gives the time that an
// object had left then, and may since have waited for seconds in a slow link or a stopped process.
//
// Every answer has a reading of the cluster clock. The one that was quickest to arrive relates the two
// clocks. Unlike clusterClock, it doesn't give way to a queue that lasts, only to the drift of a timer.
type freshest struct {
	lead atomic.Int64 // of the cluster clock over localMicros, at least; zero if that is unknown
}

var processBegan = time.Now()

// localMicros runs slow by more than timers drift, so that a lead which is too high doesn't last.
func localMicros(t time.Time) int64 {
	micros := t.Sub(processBegan).Microseconds()
	return micros - micros/5000
}

func (f *freshest) note(clock uint64, arrived time.Time) {
	if lead := int64(clock) - localMicros(arrived); clock != 0 && lead > f.lead.Load() {
		f.lead.Store(lead) // of two at once, either will do
	}
}

// madeAt is the latest time at which an answer with this reading can have been made.
func (f *freshest) madeAt(clock uint64, asked, now time.Time) time.Time {
	age := time.Duration(f.lead.Load()+localMicros(now)-int64(clock)) * time.Microsecond
	switch {
	case clock == 0 || age <= 0:
		return now
	case age > now.Sub(asked): // the lead came from a clock that was ahead of this one
		f.lead.Store(int64(clock) - localMicros(now))
		return now
	}
	return now.Add(-age)
}
