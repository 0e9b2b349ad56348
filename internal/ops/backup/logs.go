package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/wait"
)

// A backup has a log as its records, among the objects of its place: the head, and later the entries that are kept.
// A restore puts each only if it is absent, and the servers take an entry only if their head has it. So two logs are never mixed.

// logsUnder lists the logs of a space. One without transactions has none.
func (o Options) logsUnder(ctx context.Context, c *client.Client, prefix string) (names []string, err error) {
	if mayHaveLogs(prefix) {
		err = o.retry(ctx, func(context.Context) (err error) { // each of its requests has a time limit of its own
			names, err = c.ListLogs(ctx, prefix)
			return err
		})
	}
	return names, err
}

func mayHaveLogs(prefix string) bool {
	return len(prefix) <= api.MaxLogName && !strings.Contains(prefix, "\x00")
}

// sweepLogs takes out of a place's snapshot what its servers have yet to delete.
func sweepLogs(objects map[string]client.Object) {
	heads := map[string]logs.Head{}
	for name, o := range objects {
		if !logs.IsHead(name) {
			continue
		}
		h, _ := logs.Decode(o.Value)
		h.Swept = h.Trimmed
		o.Value, heads[logs.Owner(name)] = h.Encode(), h
		if objects[name] = o; !h.Exists() {
			delete(objects, name)
		}
	}
	for name := range objects {
		if index, isEntry := logs.Index(name); isEntry && !heads[logs.Owner(name)].Has(index) {
			delete(objects, name)
		}
	}
}

// logOrder has a channel for each head, which is closed once that has been restored.
type logOrder map[string]chan struct{}

// of must be called for names in the backup's order. Its result runs an entry's task after its head's.
func (o logOrder) of(name string) func(task func() error) error {
	if !logs.IsRecord(api.Plain(name)) {
		return func(task func() error) error { return task() }
	}
	log := api.Within(name, logs.Owner)
	if logs.IsHead(api.Plain(name)) {
		restored := make(chan struct{})
		o[log] = restored
		return func(task func() error) error {
			defer close(restored)
			return task()
		}
	}
	restored := o[log]
	return func(task func() error) error {
		if restored == nil {
			return fmt.Errorf("%w: an entry comes before its log", ErrDamaged)
		}
		<-restored
		return task()
	}
}

// sweepPoll is how often a restore looks whether a log has gone.
const sweepPoll = 100 * time.Millisecond

// markRestored lets a follower tell the restored log from the one that it was following, which may have had more entries.
func markRestored(head []byte) []byte {
	h, ok := logs.Decode(head)
	if !ok {
		return head // which the servers refuse
	}
	h.Restored = uint64(time.Now().UnixMicro())
	return h.Encode()
}

// makeWayForLog deletes a log that is to be overwritten. A deleted log keeps its head
// for a while, so it then waits until that has been swept, or an application has begun the log again.
func (r *restorer) makeWayForLog(ctx context.Context, in, head string) (err error) {
	c := r.cluster.(catalogued).Space(in)
	if r.existing == Overwrite {
		err = r.retry(ctx, func(ctx context.Context) error { return c.DeleteLog(ctx, logs.Owner(head)) })
	}
	for err == nil {
		var found map[string]client.Object
		found, err = r.read(ctx, c.ForBackup(), head)
		if h, _ := logs.Decode(found[head].Value); h.Exists() || !h.Unswept() {
			break
		}
		if !wait.Sleep(ctx, sweepPoll) {
			err = errors.Join(err, context.Cause(ctx))
		}
	}
	return err
}
