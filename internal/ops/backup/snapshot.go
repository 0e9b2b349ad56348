package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
)

// placeReader takes snapshots of places with their logs.
//
// Invariant: every server that took part in a snapshot has said that it heeded the request for logs, or there was no log just after it.
// The second lets backups go on during an upgrade, when no log can be made or deleted.
type placeReader struct {
	opts    Options
	cluster catalogued
	room    *window // for which each page waits; see look

	mu      sync.Mutex
	logless map[[2]string]time.Time // by space and prefix, when the latest listing that found no log began
}

// snapshot reads the place of a name, in a space.
func (r *placeReader) snapshot(ctx context.Context, in, name, prefix string) (objects map[string]client.Object, err error) {
	db := r.cluster.Space(in)
	paced := api.WithPacer(ctx, func(ctx context.Context, send func(context.Context) error) error {
		return r.opts.look(ctx, r.room, "", send)
	})
	err = r.opts.backOff(ctx, func() (err error) { // each request has a time limit of its own
		if objects, err = db.SnapshotPlace(api.WithLogs(paced), name, prefix); !errors.Is(err, api.ErrLogsIgnored) {
			return err
		}
		if objects, err = db.SnapshotPlace(paced, name, prefix); err != nil {
			return err
		}
		return r.checkNoLogs(ctx, in, prefix)
	})
	return objects, err
}

// checkNoLogs lists the logs. Callers that have waited together share one listing.
func (r *placeReader) checkNoLogs(ctx context.Context, in, prefix string) error {
	asked, key := time.Now(), [2]string{in, prefix}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.logless[key].After(asked) {
		return nil
	}
	began := time.Now()
	switch names, err := r.opts.checkLogsAreServed(ctx, r.cluster.Space(in), prefix); {
	case err != nil:
		return err
	case len(names) > 0:
		return fmt.Errorf("%w: %w", client.ErrUnavailable, api.ErrLogsIgnored)
	}
	r.logless[key] = began
	return nil
}

func (o Options) placeReader(c Cluster, room *window) *placeReader {
	cluster, _ := c.(catalogued) // any other has no places
	return &placeReader{opts: o, cluster: cluster, room: room, logless: map[[2]string]time.Time{}}
}
