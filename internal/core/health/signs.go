package health

import "time"

// Signs are the measures behind a Judge's latest review. They go into the log with a verdict.
type Signs struct {
	Link, Lossy  time.Duration // how late its probes are, and what their hiccups count for
	Timers, Disk time.Duration
	Own          Own
	Like         Report // of the neighbour with which it is compared
}

// Signs is for the operator, and decides nothing.
func (j *Judge) Signs() Signs {
	now := j.reviewedAt
	link, lossy := j.linkDelays(judged, now, false)
	like, _ := j.yardstick(now, byLateness)
	return Signs{Link: link, Lossy: lossy, Timers: j.stalls.mean(judged), Disk: j.disk.mean(judged), Own: j.own, Like: like}
}
