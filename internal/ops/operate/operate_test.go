package operate

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// pictures is a cluster in which each address gives a fixed answer. The operator is connected to "a:1".
type pictures struct {
	at        map[string]*client.Status
	restarted []string
}

func (p *pictures) Status(ctx context.Context) (client.Status, error) { return p.StatusAt(ctx, "a:1") }

func (p *pictures) StatusAt(_ context.Context, address string) (client.Status, error) {
	if p.at[address] == nil {
		return client.Status{}, client.ErrUnavailable
	}
	return *p.at[address], nil
}

func (p *pictures) Restart(_ context.Context, id string) error {
	p.restarted = append(p.restarted, id)
	return nil
}

const idA, idB, idGone = "aaaaaaaaaaaaaaaa", "bbbbbbbbbbbbbbbb", "cccccccccccccccc"

// pair has two servers, of which no view names the second.
func pair() *pictures {
	a, b := api.Member{ID: idA, Address: "a:1"}, api.Member{ID: idB, Address: "b:1"}
	of := func(self api.Member) *client.Status {
		return &client.Status{Cluster: "1", Self: api.Report{Member: self, State: api.Live},
			Servers: []api.ServerStatus{{Member: a, State: api.Live, Shards: 4}, {Member: b, State: api.Live}}}
	}
	return &pictures{at: map[string]*client.Status{"a:1": of(a), "b:1": of(b)}}
}

func TestWipe(t *testing.T) {
	for _, c := range []struct {
		name, server string
		change       func(*pictures)
		can          bool
	}{
		{"drained", "b:1", func(p *pictures) { p.at["b:1"].Self.State = api.Leaving }, true},
		{"holding a copy that no view shows", "b:1", func(p *pictures) { p.at["b:1"].Self.State, p.at["b:1"].Self.Copies = api.Leaving, 1 }, false},
		{"empty but live", "b:1", func(*pictures) {}, false},
		{"listed but silent", "b:1", func(p *pictures) { delete(p.at, "b:1") }, false},
		{"a stranger at its address", idB, func(p *pictures) { p.at["b:1"] = &client.Status{} }, false},
		{"gone", idGone, func(p *pictures) { p.at["b:1"].Former = []string{idGone} }, true},
		{"never heard of", idGone, func(*pictures) {}, false},
		{"gone, while a value can't be read", idGone, func(p *pictures) { p.at["b:1"].Former, p.at["b:1"].Self.Damaged = []string{idGone}, 1 }, false},
		{"gone, but another server's views name it", idGone, func(p *pictures) {
			p.at["b:1"].Servers = append(p.at["b:1"].Servers, api.ServerStatus{Member: api.Member{ID: idGone}, State: api.Dead, Shards: 1})
		}, false},
		{"gone, and down during a recovery", idGone, func(p *pictures) { p.at["b:1"].MissedRecovery = []string{idGone} }, false},
		{"gone, while a shard is short", idGone, func(p *pictures) { p.at["b:1"].Degraded = []int{3} }, false},
		{"gone, and not everyone answers", idGone, func(p *pictures) { delete(p.at, "b:1") }, false},
	} {
		p := pair()
		if strings.HasPrefix(c.name, "gone,") {
			p.at["a:1"].Former = []string{idGone}
		}
		c.change(p)
		if v, err := (Operator{p, time.Minute}).Wipe(t.Context(), c.server); err != nil || v.CanBe != c.can {
			t.Errorf("%s: %+v, %v", c.name, v, err)
		}
	}
	if v, err := (Operator{pair(), time.Minute}).Wipe(t.Context(), "typo:1"); err == nil {
		t.Errorf("an unknown address: %+v", v)
	}
}

func TestFollowingADrainEndsWhileARegionIsDark(t *testing.T) {
	p := pair()
	p.at["a:1"].Degraded = []int{3}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if v, err := (Operator{p, time.Minute}).Follow(ctx, idGone, func(Verdict) {}); err != nil || v.CanBe {
		t.Errorf("%+v, %v", v, err)
	}
}

func TestRollStops(t *testing.T) {
	roll := func(p *pictures) error {
		return Operator{p, time.Minute}.Roll(t.Context(), []string{idB, idA}, 50*time.Millisecond, func(string) {})
	}
	p := pair()
	if err := roll(p); err == nil || len(p.restarted) != 1 {
		t.Errorf("after a server that didn't come back: restarted %v, %v", p.restarted, err)
	}
	p = pair()
	p.at["b:1"].Degraded = []int{3}
	if err := roll(p); err == nil || !strings.Contains(err.Error(), "all its copies") || len(p.restarted) != 0 {
		t.Errorf("with a shard short of a copy: restarted %v, %v", p.restarted, err)
	}
}

func TestAFolderFromBeforeARecoveryIsKept(t *testing.T) {
	p := pair()
	p.at["a:1"].Recovered = map[int]uint64{3: quorum.RecoveryLeap + 9}
	for can, ages := range map[bool]map[int]uint64{false: {2: 7, 3: 7}, true: {2: 7, 3: quorum.RecoveryLeap + 8}} {
		if v, err := (Operator{p, time.Minute}).WipeFolder(t.Context(), api.Folder{ID: idGone, Cluster: "1", Ages: ages}); err != nil || v.CanBe != can {
			t.Errorf("with copies as of %v: %+v, %v", ages, v, err)
		}
	}
}

func TestAServerThatNobodyRemembersMayHaveMissedARecovery(t *testing.T) {
	for _, recovered := range []map[int]uint64{nil, {3: quorum.RecoveryLeap + 9}} {
		p := pair()
		p.at["a:1"].Recovered = recovered
		if v := (Operator{p, time.Minute}).judgeStopped(t.Context(), *p.at["a:1"], idGone, true); v.missed != (recovered != nil) {
			t.Errorf("after the recoveries %v: %+v", recovered, v)
		}
	}
}
