package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Cluster is the part of a client.Client that the procedures use.
type Cluster interface {
	Status(ctx context.Context) (client.Status, error)
	StatusAt(ctx context.Context, address string) (client.Status, error)
	Restart(ctx context.Context, server string) error
}

// Operator runs procedures on a cluster.
type Operator struct {
	Cluster Cluster
	Timeout time.Duration // for each call
}

const pollEvery = 250 * time.Millisecond

// Status asks the cluster, within the timeout.
func (o Operator) Status(ctx context.Context) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	return o.Cluster.Status(ctx)
}

func (o Operator) statusAt(ctx context.Context, address string) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	return o.Cluster.StatusAt(ctx, address)
}

// ask gets a server's own status. It checks who answered, since addresses are reused.
func (o Operator) ask(ctx context.Context, server client.Member) (client.Status, error) {
	own, err := o.statusAt(ctx, server.Address)
	if err != nil {
		return own, fmt.Errorf("server %s doesn't answer: %v", server.ID, err)
	}
	if own.Self.ID != server.ID {
		return own, fmt.Errorf("server %s's address, %s, now belongs to %s", server.ID, server.Address, own.Self.ID)
	}
	return own, nil
}

// askAll gets the own status of every running server that known lists.
func (o Operator) askAll(ctx context.Context, known client.Status) ([]client.Status, error) {
	running := slices.DeleteFunc(slices.Clone(known.Servers), func(s client.ServerStatus) bool { return s.Address == "" })
	statuses, errs := make([]client.Status, len(running)), make([]error, len(running))
	var all sync.WaitGroup
	for i, server := range running {
		all.Go(func() { statuses[i], errs[i] = o.ask(ctx, server.Member) })
	}
	all.Wait()
	return statuses, errors.Join(errs...)
}

// await polls until check passes. It calls tell whenever check fails for a new reason.
func await(ctx context.Context, tell func(string), check func() error) error {
	last := ""
	return wait.Until(ctx, pollEvery, func() error {
		err := check()
		if err != nil && err.Error() != last && (last == "" || ctx.Err() == nil) {
			last = err.Error()
			tell(last)
		}
		return err
	})
}
