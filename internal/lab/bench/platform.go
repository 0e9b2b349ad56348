package bench

import (
	"context"
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/client"
)

// anyServer names the servers that may be asked: this machine's, and the seeds on others.
func (t Theseus) anyServer() string {
	return strings.Join(slices.Concat(t.Cluster.Addresses(), t.Join), ",")
}

// Awaited implements fleet.Forgetter.
func (t Theseus) Awaited(ctx context.Context) ([]string, error) {
	db, err := client.Dial(ctx, t.anyServer(), t.Cluster.Login()...)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	status, err := db.Status(ctx)
	return status.WaitingFor, err
}

// Forget implements fleet.Forgetter.
func (t Theseus) Forget(ctx context.Context, ids []string) error {
	return t.Cluster.Operate(ctx, t.anyServer(), append([]string{"forget"}, ids...)...)
}
