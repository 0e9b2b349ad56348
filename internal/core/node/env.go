package node

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/theseus-mem/theseus/internal/core/background"
	"github.com/theseus-mem/theseus/internal/core/limits"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

// env is what every part of a node shares: the server's identity, the world
// outside, the node's sources of time and randomness, and what it knows of servers and shards.
type env struct {
	*scheduler
	host   Host
	id     quorum.ServerID
	region string
	boot   uint64 // names this start of the server
	secret register.DigestKey
	seq    uint64 // see unique
	rand   *rand.Rand
	limits *limits.Limits

	outgoing struct { // see lend
		message register.Message
		request Request
		reply   Reply
	}

	background *background.Scheduler
	ticker     *ticker
	members    *membership
	shards     *shardTable

	recoveries knownRecoveries
}

func newEnv(cfg Config, host Host) *env {
	e := &env{
		scheduler: &scheduler{clock: host}, host: host, id: cfg.ID, region: cfg.Region, boot: cfg.Boot, secret: cfg.Secret,
		rand: rand.New(rand.NewPCG(cfg.Boot, uint64(cfg.ID))), limits: cmp.Or(cfg.Limits, &limits.Default),
	}
	e.background, e.ticker = background.New(e.scheduler, cfg.Background), &ticker{scheduler: e.scheduler}
	e.members, e.shards = &membership{env: e, servers: map[quorum.ServerID]*server{}}, &shardTable{config: cfg.ClusterConfig, seats: map[quorum.ServerID]int{}, reported: map[quorum.Shard]bool{}}
	return e
}

// unique returns a pair that no server has used or will use again.
func (e *env) unique() (boot, seq uint64) {
	e.seq++
	return e.boot, e.seq
}

// jitter returns a random duration from d to 2d.
func (e *env) jitter(d time.Duration) time.Duration {
	return d + time.Duration(e.rand.Int64N(int64(d)+1))
}
