package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
)

// A backup has a log as its records, among the objects of its place. A restore takes the log for one object, named by its head,
// and writes it whole while the place is closed: first the head, which drops whatever the log had, and then the entries.

// ErrLogsNeedTransactions refuses a restore that would have nowhere to put a space's logs.
var ErrLogsNeedTransactions = errors.New("the backup has logs, and the cluster's space of that name has no transactions")

// dropSwept takes out of a place's snapshot what its servers have yet to delete. It reports whether any log is left.
func dropSwept(objects map[string]client.Object) (hasLogs bool) {
	heads := map[string]logs.Head{}
	for name, o := range objects {
		if !logs.IsHead(name) {
			continue
		}
		if h, _ := logs.Decode(o.Value); h.Exists() {
			heads[logs.Owner(name)] = h
		} else {
			delete(objects, name)
		}
	}
	maps.DeleteFunc(objects, func(name string, _ client.Object) bool {
		index, isEntry := logs.Index(name)
		return isEntry && !heads[logs.Owner(name)].Has(index)
	})
	return len(heads) > 0
}

// cutEntries moves the entries out of a place's objects. They are returned by their heads' names.
func cutEntries(objects map[string]client.Object) map[string]map[string]client.Object {
	entries := map[string]map[string]client.Object{}
	for name, o := range objects {
		if _, isEntry := logs.Index(name); !isEntry {
			continue
		}
		head := logs.HeadName(logs.Owner(name))
		if entries[head] == nil {
			entries[head] = map[string]client.Object{}
		}
		entries[head][name] = o
		delete(objects, name)
	}
	return entries
}

// planLog adds a log's records to what is left to write, but for the entries that have expired.
func (w *placeWriter) planLog(head string) {
	h, _ := logs.Decode(w.objects[head].Value)
	entries := w.entries[head]
	maps.DeleteFunc(entries, func(_ string, o client.Object) bool { return expired(o) })
	names := slices.Sorted(maps.Keys(entries))
	if h.Trimmed = h.Last; len(names) > 0 {
		first, _ := logs.Index(names[0])
		h.Trimmed = first - 1
	}
	maps.Copy(w.objects, entries)
	w.objects[head] = client.Object{Value: h.Encode()}
	w.left = append(append(w.left, head), names...)
}

// stepFor writes an object or a log's record, or deletes one that the backup lacks.
func (w *placeWriter) stepFor(name string) client.Step {
	o := w.objects[name]
	if w.deletes[name] {
		return stepToDelete(name)
	} else if !logs.IsRecord(name) {
		return client.Put(name, o.Value, w.optionsFor(o, w.mark.Overwrite)...)
	}
	log, number := logs.Owner(name), int64(0)
	if index, isEntry := logs.Index(name); isEntry {
		h, _ := logs.Decode(w.objects[logs.HeadName(log)].Value)
		number = h.Number(index)
	}
	if expired(o) { // since it was planned
		o.Expires = time.Now().Add(time.Second)
	}
	return client.RestoreLog(log, number, o.Value, w.optionsFor(o, true)...)
}

// countObjects is how many of the names a restore reports, in which a log is one.
func countObjects(names []string) (n int64) {
	for _, name := range names {
		if _, isEntry := logs.Index(name); !isEntry {
			n++
		}
	}
	return n
}

// headsUnder names the heads of a space's logs. A listing also has those that are deleted, until they have been swept.
func (o Options) headsUnder(ctx context.Context, c *client.Client, prefix string) (heads []string, err error) {
	names, err := o.logsUnder(ctx, c, prefix)
	looks, looking := errgroup.WithContext(ctx)
	looks.SetLimit(placesAtOnce)
	heads = make([]string, len(names))
	for i, log := range names {
		looks.Go(func() error {
			ctx, cancel := context.WithTimeout(looking, api.DefaultTimeout)
			defer cancel()
			// A log that can't be read, as in a closed place, counts.
			if page, err := c.ReadLog(ctx, log, client.Last(0), 1); err != nil || page.Last > 0 || page.Retention != (client.Retention{}) {
				heads[i] = logs.HeadName(log)
			}
			return looking.Err()
		})
	}
	err = cmp.Or(err, looks.Wait())
	return slices.DeleteFunc(heads, func(head string) bool { return head == "" }), err
}

// logsUnder lists a space's logs. A server of release 0.4 refuses the call, and serves no cluster that has any.
func (o Options) logsUnder(ctx context.Context, c *client.Client, prefix string) (names []string, err error) {
	err = o.retry(ctx, func(context.Context) (err error) { // each of its requests has a time limit of its own
		names, err = c.ListLogs(ctx, prefix)
		return err
	})
	if errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrDenied) && !errors.Is(err, client.ErrUnauthenticated) {
		return nil, nil
	}
	return names, err
}

// quote puts the plain name of an object or a head into a message.
func quote(name string) string {
	if logs.IsRecord(name) {
		return fmt.Sprintf("the log %.80q", logs.Owner(name))
	}
	return fmt.Sprintf("%.80q", name)
}
