// Package timing has the durations of the core, the mesh and the server, each with its reason.
// All are derived from five assumptions about the machines and the network.
//
// No promise depends on any of them. A duration that is wrong for a deployment costs time or copying.
package timing

import "time"

// The assumptions.
const (
	// Slack is what an answer may need beyond the network: a sync, and a turn on a busy core.
	Slack = 10 * time.Millisecond
	// RoundTrip is a typical one between regions.
	RoundTrip = 100 * time.Millisecond
	// ClockTolerance is how far apart two clocks may be, and still agree.
	ClockTolerance = time.Second
	// Stall is the longest that a healthy server is silent. After that, others go on without it.
	Stall = 2 * time.Second
	// Gossip is how long gossip takes to give a server up, or to bring a region back.
	Gossip = 5 * time.Second
	// Notice is the time from SIGTERM to SIGKILL that Kubernetes and the shortest-lived cloud machines give.
	Notice = 30 * time.Second
)

// Looking and repeating. Most work that waits for something uses one of these.
const (
	// QueuePoll is how often a queue is looked at while it isn't empty.
	QueuePoll = Slack
	// FastPoll is how often something is looked at that a client is waiting for.
	FastPoll = 2 * Slack
	// ShortPoll is for what must be noticed within a round trip.
	ShortPoll = 5 * Slack
	// Tick is how often a busy server looks at its peers and its work. News comes no faster.
	Tick = RoundTrip
	// Adjust is the least gap between two plans, or two changes of a rate. It lets the last one take effect.
	Adjust = 2 * Tick
	// SlowPoll is how often something is looked at that is in no hurry.
	SlowPoll = 5 * Tick / 2
	// IdleTick replaces Tick in a quiet server. It is well under Stall, so that an idle server doesn't think it was frozen.
	IdleTick = Stall / 2
	// Resend is the gap between repeats of a message that has had no answer. It is short, so that work resumes soon after a cut heals.
	Resend = 5 * RoundTrip
	// Retry is the gap between two attempts at something of several messages.
	Retry = 2 * Resend
	// Recent is how long evidence of load counts. Then a server that was avoided is tried again.
	Recent = Stall
	// Report is the gap between repeated warnings, and between surveys of a quiet cluster.
	Report = 2 * Gossip
)
