package backup

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/wait"
)

// traceLasts is less than the time for which servers keep the tombstone of a deleted log's head.
const traceLasts = timing.RetryWindow

var errMayLackLogs = fmt.Errorf("%w: %w; upgrade or stop it", client.ErrUnavailable, api.ErrLogsIgnored)

// period is a time in all of which there was no log.
type period struct{ from, to time.Time }

// extended takes in a listing that found no trace of a log.
func (p period) extended(began, ended time.Time) period {
	if from := ended.Add(-traceLasts); from.After(p.to) {
		return period{from, began}
	}
	return period{p.from, began}
}

// logless finds out when there was no log under a prefix, in one space.
type logless struct {
	opts   Options
	db     *client.Client
	prefix string

	mu    sync.Mutex
	known period
}

// during fails unless there was no log at any moment of read.
func (l *logless) during(ctx context.Context, read func() error) error {
	began := time.Now()
	reading, stop := context.WithCancel(ctx)
	var lister sync.WaitGroup
	lister.Go(func() {
		for wait.Sleep(reading, traceLasts/4) {
			_, _ = l.upTo(reading, time.Now().Add(-traceLasts/8)) // one that fails may leave a gap, which is found below
		}
	})
	err := read()
	stop()
	if lister.Wait(); err != nil {
		return err
	}
	known, err := l.upTo(ctx, time.Now())
	if err == nil && known.from.After(began) {
		return errMayLackLogs
	}
	return err
}

// upTo returns a period that ends no earlier than then. Callers that have waited together share one listing.
func (l *logless) upTo(ctx context.Context, then time.Time) (period, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known.to.After(then) {
		return l.known, nil
	}
	var began time.Time
	found := false
	err := l.opts.retry(ctx, func(context.Context) (err error) { // each of its requests has a time limit of its own
		began = time.Now()
		if found, err = listsAny(ctx, l.db, l.prefix, api.OfLogs+api.WithDeleted); predatesLogs(err) {
			return l.opts.checkNoHeads(ctx, l.db, l.prefix)
		}
		return err
	})
	if err != nil {
		return period{}, err
	} else if found {
		_, err = l.opts.checkLogsAreServed(ctx, l.db, l.prefix)
		return period{}, cmp.Or(err, errMayLackLogs)
	}
	l.known = l.known.extended(began, time.Now())
	return l.known, nil
}

// listsAny reports whether the listing that starts at cursor has a name.
func listsAny(ctx context.Context, c *client.Client, prefix, cursor string) (bool, error) {
	for cursor != "" {
		page, err := c.ListPageWithDeleted(ctx, prefix, cursor, 0)
		if err != nil || len(page.Names) > 0 {
			return err == nil, err
		}
		cursor = page.Cursor
	}
	return false, nil
}
