package health

import (
	"slices"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

const ms = time.Millisecond

func TestASlowDiskDetoursWritesAloneAndItsReportFades(t *testing.T) {
	var slow Record
	order := func(write bool, now time.Duration) []quorum.ServerID {
		peers := []Peer{slow.Estimate(Peer{RTT: 40 * ms}, now), {RTT: 120 * ms}, {Suspect: true}}
		return Rank(nil, []quorum.ServerID{2, 1, 0}, func(id quorum.ServerID) time.Duration { return peers[id].Delay(write) })
	}
	want := func(what string, got []quorum.ServerID, want ...quorum.ServerID) {
		if !slices.Equal(got, want) {
			t.Errorf("%s: %v, want %v", what, got, want)
		}
	}
	slow.Report(Load{Sync: 200 * ms}, Load{Sync: ms}, time.Minute)
	want("a read", order(false, time.Minute), 0, 1, 2)
	want("a write", order(true, time.Minute), 1, 0, 2)
	want("a later write", order(true, time.Minute+timing.Recent), 0, 1, 2)
	slow.Report(Load{Sync: 200 * ms}, Load{Sync: 150 * ms}, time.Hour)
	want("a write when both disks are slow", order(true, time.Hour), 0, 1, 2)
}

func TestALateServerIsAvoidedUntilItAnswersInTime(t *testing.T) {
	var r Record
	want := func(what string, avoided, probed bool) {
		if lag := r.Estimate(Peer{}, time.Hour).Lag; lag > 0 != avoided || r.NeedsProbe() != probed {
			t.Errorf("%s: the lag is %v, and NeedsProbe is %v", what, lag, r.NeedsProbe())
		}
	}
	r.InFlight(1)
	r.Timely(110 * ms)
	r.Overdue(100*ms, 0)
	want("it has answered another request since", false, false)
	r.Overdue(120*ms, 0)
	want("it has answered nothing since", true, false)
	r.InFlight(-1)
	want("nothing is in flight", true, true)
	r.Timely(400 * ms)
	want("it has answered in time", false, false)
}

func TestASilentServerIsGoneRoundOnceThatHasCostADetour(t *testing.T) {
	const due = time.Minute
	var r Record
	want := func(what string, after time.Duration, avoided bool) {
		if delay := r.Estimate(Peer{RTT: 40 * ms}, due+after).Delay(false); delay > 120*ms != avoided {
			t.Errorf("%s: the delay is %v", what, delay)
		}
	}
	r.FellSilent(due)
	want("a hiccup", 50*ms, false)
	r.FellSilent(due + 50*ms)
	want("a longer silence", 90*ms, true)
	want("old evidence", timing.Recent, false)
	r.Heard()
	want("after a message", 90*ms, false)
}

func TestAServerThatOwesAHeartbeatIsGoneUntilItIsHeard(t *testing.T) {
	const now, timeout = time.Minute, 10 * ms
	var r Record
	gone := func(after time.Duration) bool { return r.Estimate(Peer{Timeout: timeout}, now+after).Gone() }
	if r.Timely(now - ms); r.Ask(now) {
		t.Error("a server that has just answered is asked for a heartbeat")
	}
	r.Timely(now - time.Second)
	if !r.Ask(now) || r.Ask(now+time.Second) {
		t.Error("a silent server is not asked exactly once")
	}
	if late := timeout + timing.SilenceGrace; gone(late) || !gone(late+ms) || gone(timing.Recent) {
		t.Error("it is not gone from when the heartbeat is overdue until that is long ago")
	}
	if r.Heard(); gone(time.Second) {
		t.Error("it is gone although it has been heard")
	}
}
