package main

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/bench/load"
	"github.com/theseus-mem/theseus/internal/wait"
)

const (
	retryEvery     = 100 * time.Millisecond
	attemptTimeout = 5 * time.Second
)

func newClient(address string, options ...grpc.DialOption) (*clientv3.Client, error) {
	// gRPC's own backoff would leave a restarted member idle for many seconds.
	redial := grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: retryEvery, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 5 * retryEvery},
		MinConnectTimeout: attemptTimeout,
	})
	return clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop(), DialOptions: append(options, redial)})
}

// conn is etcd's own client, with one connection to one member, as a load.Conn.
type conn struct {
	client  *clientv3.Client
	address atomic.Pointer[string]
}

func connect(ctx context.Context, address string, dial load.DialFunc) (*conn, error) {
	client, err := newClient(address, grpc.WithContextDialer(dial))
	if err != nil {
		return nil, err
	}
	c := &conn{client: client}
	c.address.Store(&address)
	// The client dials lazily, and that shouldn't be charged to its first operation.
	if _, err := client.Get(ctx, "bench/none", clientv3.WithSerializable()); err != nil {
		return nil, errors.Join(fmt.Errorf("reaching etcd at %s: %w", address, err), client.Close())
	}
	return c, nil
}

func (c *conn) Get(ctx context.Context, name string) (value, version []byte, err error) {
	reply, err := c.client.Get(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	if len(reply.Kvs) == 0 {
		return nil, nil, api.ErrNotFound
	}
	return reply.Kvs[0].Value, versionOf(reply.Kvs[0].ModRevision), nil
}

func (c *conn) Put(ctx context.Context, name string, value []byte, ttl time.Duration) error {
	if ttl > 0 {
		return errors.ErrUnsupported
	}
	_, err := c.client.Put(ctx, name, string(value))
	return writeError(err)
}

func writeError(err error) error {
	if errors.Is(err, rpctypes.ErrTooManyRequests) { // refused before it was proposed
		return fmt.Errorf("%w: %w", api.ErrUnavailable, err)
	}
	return err
}

func (c *conn) Server() string { return *c.address.Load() }

func (c *conn) Close() error { return c.client.Close() }

// moveTo lets requests that are under way finish on the old connection.
func (c *conn) moveTo(address string) {
	c.address.Store(&address)
	c.client.SetEndpoints(address)
}

// persist tries until it succeeds or ctx ends.
func persist(ctx context.Context, try func(context.Context) error) error {
	return wait.Until(ctx, retryEvery, func() error {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		return try(attempt)
	})
}

// takeLead makes the member that a client talks to the leader.
func takeLead(ctx context.Context, heir *clientv3.Client) error {
	return persist(ctx, func(ctx context.Context) error {
		status, err := heir.Status(ctx, heir.Endpoints()[0])
		if err != nil || status.Leader == status.Header.MemberId {
			return err
		}
		list, err := heir.MemberList(ctx)
		if err != nil {
			return err
		}
		for _, m := range list.Members {
			if m.ID == status.Leader && len(m.ClientURLs) > 0 {
				leader, err := newClient(m.ClientURLs[0])
				if err != nil {
					return err
				}
				defer leader.Close()
				_, err = leader.MoveLeader(ctx, status.Header.MemberId)
				return err
			}
		}
		return errors.New("there is no leader")
	})
}
