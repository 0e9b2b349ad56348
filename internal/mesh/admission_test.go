package mesh

import (
	"testing"
	"time"
)

func TestAServerWithNoClusterIsNotTakenInByACaller(t *testing.T) {
	t.Parallel()
	waiting := start(t, inCluster(0))
	caller := start(t, join(waiting))
	bridge := start(t, inCluster(0), func(c *Config) { c.Join = []string{caller.address, waiting.address} })
	eventually(t, "the bridge knows both", func() bool { return bridge.sees(caller) && bridge.sees(waiting) })
	for range 20 { // long enough for more calls, and for gossip to cross the bridge
		caller.Connect(waiting.id)
		if time.Sleep(50 * time.Millisecond); waiting.sees(caller) || len(waiting.Linked()) > 0 || waiting.MayJoin(7) {
			t.Fatal("it has met a cluster that it was not told to join")
		}
	}
	if caller.wasRefused(ErrForeign) {
		t.Error("the caller was told that its own --join is wrong")
	}
	waiting.AllowCluster(7)
	converge(t, waiting, caller, bridge)
}

func TestAServerFollowsItsSeedIntoACluster(t *testing.T) {
	t.Parallel()
	seed := start(t, inCluster(0))
	follower := start(t, inCluster(0), join(seed))
	converge(t, seed, follower)
	seed.SetCluster(7)
	eventually(t, "it may follow", func() bool { return follower.MayJoin(7) })
	converge(t, seed, follower, start(t, join(seed)))
}
