package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A member is replaced as etcd's documents advise: the newcomer joins as a
// learner and is promoted once it has caught up; then the old member gives up
// its clients and any leadership, and is removed.

const changeTimeout = time.Minute

// change persists with a membership change, since etcd refuses them until its
// members have been healthy for some seconds. Do gets the current members, so
// that it can tell whether an attempt that timed out took effect.
func (c *etcdCluster) change(ctx context.Context, m *member, do func(context.Context, *clientv3.Client, *etcdserverpb.Member) error) error {
	err := persist(ctx, func(ctx context.Context) error {
		serving := c.where((*member).serving)
		if len(serving) == 0 {
			return errors.New("no member is serving")
		}
		list, err := serving[0].admin.MemberList(ctx)
		if err != nil {
			return err
		}
		for _, entry := range list.Members {
			if entry.PeerURLs[0] == "http://"+m.peer {
				return do(ctx, serving[0].admin, entry)
			}
		}
		return do(ctx, serving[0].admin, nil) // m is not listed
	})
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.changes++
	}
	return err
}

// join returns once the newcomer votes. A workload's notice starts only then,
// which is generous to etcd.
func (c *etcdCluster) join(ctx context.Context, m *member) error {
	c.joining.Lock()
	defer c.joining.Unlock()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	err := c.change(ctx, m, func(ctx context.Context, admin *clientv3.Client, entry *etcdserverpb.Member) (err error) {
		if entry == nil {
			_, err = admin.MemberAddAsLearner(ctx, []string{"http://" + m.peer})
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("adding %s: %w", m.name, err)
	}
	if err := c.startLearner(ctx, m); err != nil {
		return fmt.Errorf("starting %s: %w", m.name, err)
	}
	err = c.change(ctx, m, func(ctx context.Context, admin *clientv3.Client, entry *etcdserverpb.Member) (err error) {
		if entry != nil && entry.IsLearner {
			_, err = admin.MemberPromote(ctx, entry.ID)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("promoting %s: %w", m.name, err)
	}
	if err := m.awaitServing(ctx); err != nil {
		return err
	}
	m.voting.Store(true)
	c.moveClients(m.region)
	return nil
}

// startLearner tries again if the newcomer exits, as it does when the peer that
// it asks has a different list of members from the one that it was given.
func (c *etcdCluster) startLearner(ctx context.Context, m *member) error {
	return persist(ctx, func(ctx context.Context) error {
		if !m.running() {
			peers := map[string]string{}
			for _, other := range c.where(func(other *member) bool { return other == m || other.voting.Load() }) {
				peers[other.name] = other.peer
			}
			m.configure(peers, "existing")
			if err := m.start(); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := m.admin.Status(ctx, m.address)
		return err
	})
}

// drain takes a running member out of the cluster.
func (c *etcdCluster) drain(ctx context.Context, m *member) error {
	m.leaving.Store(true)
	c.moveClients(m.region)
	if err := c.placeLeader(ctx); err != nil {
		return err
	}
	if err := m.awaitIdle(ctx); err != nil {
		return err
	}
	return c.expel(ctx, m)
}

// awaitIdle waits for the requests that its former clients had under way.
func (m *member) awaitIdle(ctx context.Context) error {
	return persist(ctx, func(ctx context.Context) error {
		const kv = `grpc_service="etcdserverpb.KV"`
		metrics, err := scrape(ctx, m.address)
		if err == nil && metrics.Sum("grpc_server_started_total", kv) > metrics.Sum("grpc_server_handled_total", kv) {
			return errors.New("it still has requests under way")
		}
		return err
	})
}

func (c *etcdCluster) expel(ctx context.Context, m *member) error {
	if !m.voting.Load() {
		return nil
	}
	err := c.change(ctx, m, func(ctx context.Context, admin *clientv3.Client, entry *etcdserverpb.Member) (err error) {
		if entry != nil {
			_, err = admin.MemberRemove(ctx, entry.ID)
		}
		return err
	})
	m.voting.Store(err != nil)
	return err
}

// Remove also takes a dead member out of the cluster.
func (m *member) Remove() error {
	c := m.etcdCluster
	m.leaving.Store(true)
	m.kill()
	ctx, cancel := context.WithTimeout(context.Background(), changeTimeout)
	defer cancel()
	err := c.expel(ctx, m)
	c.mu.Lock()
	c.members = slices.DeleteFunc(c.members, func(other *member) bool { return other == m })
	c.mu.Unlock()
	return errors.Join(err, m.destroy())
}
