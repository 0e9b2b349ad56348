package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/bench/fleet"
	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/lab/bench/workload"
	"github.com/theseus-mem/theseus/internal/mesh/netem"
)

// cluster is etcd's members on this machine, as a bench.System.
type etcdCluster struct {
	w           *workload.Workload
	binary, dir string
	emulation   netem.Emulation

	joining sync.Mutex // etcd takes one learner at a time

	mu           sync.Mutex
	members      []*member // those not yet removed
	made         int
	bootstrapped bool
	changes      uint64             // of membership
	clients      map[string][]*conn // by region
}

func newCluster(w *workload.Workload, binary, dir string) (*etcdCluster, error) {
	emulation, err := netem.Parse(w.RTTFlag(), time.Duration(w.Jitter*float64(time.Millisecond)))
	if err != nil {
		return nil, err
	}
	return &etcdCluster{w: w, binary: binary, dir: dir, emulation: emulation, clients: map[string][]*conn{}}, os.MkdirAll(dir, 0o755)
}

func (c *etcdCluster) Name() string { return systemName }

func (c *etcdCluster) where(keep func(*member) bool) []*member {
	c.mu.Lock()
	members := slices.Clone(c.members)
	c.mu.Unlock()
	return slices.DeleteFunc(members, func(m *member) bool { return !keep(m) })
}

func anyone(*member) bool { return true }

// Launch only prepares a founder, which must know all the others when it starts.
func (c *etcdCluster) Launch(ctx context.Context, site workload.Site) (fleet.Server, error) {
	c.mu.Lock()
	c.made++
	m, err := c.newMember(c.made, site.Region)
	if err == nil {
		m.zone = site.Zone
		c.members = append(c.members, m)
	}
	bootstrapped := c.bootstrapped
	c.mu.Unlock()
	if err == nil && bootstrapped {
		err = c.join(ctx, m)
	}
	return m, err
}

func (c *etcdCluster) Bootstrap(ctx context.Context) error {
	founders, peers := c.where(anyone), map[string]string{}
	for _, m := range founders {
		peers[m.name] = m.peer
	}
	for _, m := range founders {
		m.configure(peers, "new")
		if err := m.start(); err != nil {
			return err
		}
	}
	for _, m := range founders {
		if err := m.awaitServing(ctx); err != nil {
			return err
		}
		m.voting.Store(true)
	}
	c.mu.Lock()
	c.bootstrapped = true
	c.mu.Unlock()
	return c.placeLeader(ctx)
}

// placeLeader moves the leadership to the best of the members that are staying.
func (c *etcdCluster) placeLeader(ctx context.Context) error {
	candidates := c.where((*member).serving)
	if len(candidates) == 0 {
		return errors.New("no member can lead")
	}
	var regions []string
	for _, m := range candidates {
		regions = append(regions, m.region)
	}
	return takeLead(ctx, candidates[slices.Index(regions, bestForLeader(c.w, regions))].admin)
}

func (c *etcdCluster) Connect(ctx context.Context, region string, dial load.DialFunc) (load.Conn, error) {
	near := c.servingIn(region)
	if len(near) == 0 {
		return nil, fmt.Errorf("region %s has no member", region)
	}
	client, err := connect(ctx, near[0].address, dial)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	spread(client, len(c.clients[region]), near)
	c.clients[region] = append(c.clients[region], client)
	return client, nil
}

func (c *etcdCluster) servingIn(region string) []*member {
	return c.where(func(m *member) bool { return m.region == region && m.serving() })
}

// moveClients spreads a region's clients over its members, as a perfect load
// balancer would. They never leave their region, so with no member there they wait.
func (c *etcdCluster) moveClients(region string) {
	near := c.servingIn(region)
	if len(near) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, client := range c.clients[region] {
		spread(client, i, near)
	}
}

func spread(client *conn, number int, over []*member) {
	if address := over[number%len(over)].address; address != client.Server() {
		client.moveTo(address)
	}
}

func (c *etcdCluster) close() error {
	var errs []error
	for _, m := range c.where(anyone) {
		errs = append(errs, m.destroy())
	}
	return errors.Join(errs...)
}
