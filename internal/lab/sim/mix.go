package sim

import (
	"reflect"
	"time"

	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// mix is the shape of one seed's cluster, and how often it meets each kind of fault.
// This is swarm testing: each seed turns most faults off, and turns the rest far up. A
// run with a little of every fault makes no progress, and so always explores the same
// few states.
type mix struct {
	Replicas, Servers, Regions int
	Zones                      int           // in each region; only the tests of homes set it
	PerHost                    int           // servers that stop together; only the tests of hosts set it
	Shards, Objects            int           // of the default space
	List                       space.Regions // of the default space; only the tests of lists set it
	Spaces                     []space.Space // the others, in the order in which they are made

	Clients int
	Crowd   perMille // calls that are made at the same instant as another
	Think   time.Duration
	Timeout time.Duration
	Ops     [opKinds]int // weights

	Retrying  perMille      // writes whose client retries them at other servers
	TagRange  time.Duration // that such a client gives each attempt
	KeptVotes int           // records of a vote log that outlive a process

	QuietAfterDelete perMille        // deletes after which clients leave the object alone, so that its tombstone is collected
	MissesDeletes    quorum.ServerID // a server that receives no delete during the storm
	GCAge            time.Duration   // that a tombstone's tag must have; only scenes set it

	Latency      time.Duration // the most that a route usually takes
	Loss         perMille
	Straggle     perMille // messages that take several times as long
	LongDelay    perMille // messages that arrive many reconfigurations late
	Selective    perMille // kinds of message that a route, for a while, always loses or delays
	SelectiveAll bool     // every route to a server singles out the same kinds
	SelectiveFor time.Duration
	Sync         time.Duration
	SlowDisk     perMille // syncs and loads that take several round trips
	Pace         int      // of the clocks, in sixteenths
	WildClock    bool
	Skew         time.Duration // of the cluster clock, either way
	Unconfirmed  bool          // only unconfirmed clocks have that skew (unconfirmed.go); only their own tests set it
	Walls        wallHistory   // only drawWallClocks sets it
	TTL          time.Duration // the longest, if not 2 s
	BadPeers     perMille      // servers whose measurements of their peers are nonsense
	Silence      time.Duration // after which a member is voted out; zero turns heartbeats off
	CopyRate     int
	Limits       limits.Limits
	Padding      int // added to half of the values

	RivalInits, SplitInits bool

	Storm         time.Duration
	HandoverGap   time.Duration // between attempts to set off a handover
	Rejoin        bool          // a server that drops a shard is made to rejoin it at once
	FaultGap      time.Duration
	Faults        []int    // weights, by index in faults
	SplitInstall  perMille // installs that a majority of the old configuration doesn't hear of
	Race          perMille // steps of a handover at which a client calls
	MissedWrite   perMille // newcomers that miss a write, along with an old member
	PartialWrite  perMille // writes in a joint view that get no further than one more server
	DamageOnRead  perMille // loads that find their values damaged
	LoneDamage    perMille // writes that are damaged on the first disk to sync them
	TargetedFault perMille // steps of a handover at which a fault strikes
	Amnesia       perMille // steps of a handover after which the server forgets the shard; only TestAmnesia sets it
}

func drawMix(d dice) mix {
	m := mix{
		Replicas: oneOf(d, 3, 3, 5), Regions: oneOf(d, 1, 1, 2, 3),
		Shards: oneOf(d, 1, 1, 1, 2, 3), Objects: oneOf(d, 1, 1, 2, 3, 6),

		Clients:       oneOf(d, 2, 3, 5, 8),
		MissesDeletes: oneOf[quorum.ServerID](d, 0, 0, 0, 0, 2, 3),
		Crowd:         oneOf[perMille](d, 0, 0, 0, 500),
		Timeout:       oneOf(d, 300*ms, 1000*ms, 3000*ms, 6000*ms),

		Latency:      oneOf(d, 5*ms, 30*ms, 30*ms, 100*ms),
		Loss:         oneOf[perMille](d, 0, 0, 10, 50, 200),
		Straggle:     oneOf[perMille](d, 0, 30, 150, 400),
		LongDelay:    oneOf[perMille](d, 0, 0, 10, 80),
		Selective:    oneOf[perMille](d, 0, 100, 250, 400),
		SelectiveAll: d.chance(500),
		SelectiveFor: oneOf(d, 300*ms, 1500*ms, 6000*ms),
		Sync:         oneOf(d, ms/10, 2*ms, 20*ms, 60*ms),
		SlowDisk:     oneOf[perMille](d, 0, 0, 30, 200),
		Pace:         oneOf(d, 16, 16, 32, 64),
		WildClock:    d.chance(300),
		Skew:         oneOf(d, 0, 30*ms, time.Second, time.Hour, time.Hour),
		BadPeers:     oneOf[perMille](d, 0, 0, 300, 1000),
		CopyRate:     oneOf(d, 200, 100<<20, 100<<20),

		Limits: limits.Default,

		RivalInits: d.chance(200), SplitInits: d.chance(50),

		Storm:         oneOf(d, 4*time.Second, 8*time.Second, 12*time.Second),
		HandoverGap:   oneOf(d, 200*ms, 600*ms, 2000*ms),
		Rejoin:        d.chance(250),
		FaultGap:      oneOf(d, 150*ms, 500*ms, 1500*ms),
		SplitInstall:  oneOf[perMille](d, 0, 0, 600),
		Race:          oneOf[perMille](d, 200, 900),
		MissedWrite:   oneOf[perMille](d, 0, 0, 800),
		PartialWrite:  oneOf[perMille](d, 0, 0, 100, 700),
		DamageOnRead:  oneOf[perMille](d, 0, 0, 0, 100, 700),
		TargetedFault: oneOf[perMille](d, 0, 30, 150, 400),
	}
	m.Storm = m.Storm * 32 / time.Duration(16+m.Pace)
	m.Rejoin = m.Rejoin || m.PartialWrite > 500
	m.Servers = m.Replicas + oneOf(d, 1, 1, 2, 3)
	m.Think = max(0, m.Storm*time.Duration(m.Clients)/150-4*m.Latency)
	for kind := range m.Ops {
		m.Ops[kind] = oneOf(d, 0, 0, 1, 3)
	}
	m.Ops[opRead] += oneOf(d, 1, 3, 3, 30)
	m.Ops[opWrite] += oneOf(d, 1, 3, 6)
	m.QuietAfterDelete = oneOf[perMille](d, 0, 0, 100, 500)
	if m.Objects > 2 && d.chance(700) {
		m.Limits.ListingPage, m.Limits.FetchNames, m.Limits.FetchBytes = oneOf(d, 1, 2, 6), oneOf(d, 1, 3, 6), oneOf(d, 4, 12)
		m.Padding = oneOf(d, 0, 40, 40)
	}
	m.Silence = oneOf(d, 0, 450*ms, 900*ms)
	for _, f := range faults {
		m.Faults = append(m.Faults, f.weight*oneOf(d, 0, 0, 1, 3))
	}
	m.Retrying, m.TagRange = oneOf[perMille](d, 0, 0, 300, 1000), oneOf(d, m.Latency, 4*m.Latency, 600*ms)
	m.LoneDamage = oneOf[perMille](d, 0, 0, 0, 0, 0, 200, 30, 200)
	m.KeptVotes = oneOf(d, 0, 0, 12, 10_000)
	m.Limits.OutcomeWindow, m.Limits.OutcomePage = oneOf(d, 200*ms, 1000*ms, 5000*ms), oneOf(d, 2, 6, 128)
	m.shrinkLimits(d, oneOf[perMille](d, 0, 0, 0, 0, 0, 0, 300, 1000))
	return m
}

// shrinkLimits makes a share of the limits tiny. Reflection lets it find a limit that hasn't been written yet.
func (m *mix) shrinkLimits(d dice, share perMille) {
	for _, limit := range reflect.ValueOf(&m.Limits).Elem().Fields() {
		if limit.Kind() == reflect.Int && d.chance(share) {
			limit.SetInt(oneOf[int64](d, 1, 2, 3, 6))
		}
	}
}

// liftLimits restores the limits at which a write may be refused or left in doubt, for when every write must succeed.
func (m *mix) liftLimits() {
	m.Limits.Deferred, m.Limits.VoteLog, m.Limits.HandedOn = limits.Default.Deferred, limits.Default.VoteLog, limits.Default.HandedOn
}

// weighted picks an index by its weight, or returns -1 if all are zero.
func (d dice) weighted(weights []int) int {
	total := 0
	for _, weight := range weights {
		total += weight
	}
	left := d.IntN(max(total, 1))
	for i, weight := range weights {
		if left -= weight; left < 0 {
			return i
		}
	}
	return -1
}
