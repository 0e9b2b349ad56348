package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/logs"
)

// An older server leaves the logs out of a page that it serves, and may have gone again when the backup ends. But it never
// answers ReadLog wrongly. So whatever a snapshot lacks of a log is looked up with that.

// errLogLeftOut has the snapshot taken again. The log may also have been deleted and made anew.
var errLogLeftOut = fmt.Errorf("%w: a snapshot lacks part of a log, as one does that a server of an earlier release has served", client.ErrUnavailable)

// wholeSnapshot is snapshot for a place that has had the listed logs.
func (o Options) wholeSnapshot(ctx context.Context, c *client.Client, room *window, place, prefix string, listed []string) (objects map[string]client.Object, err error) {
	err = o.backOff(ctx, func() (err error) {
		if objects, err = o.snapshot(ctx, c, room, place, prefix); err != nil {
			return err
		}
		return o.checkLogsAreWhole(ctx, c, objects, listed)
	})
	return objects, err
}

// checkLogsAreWhole fails if a place's snapshot lacks a listed log, or an entry that its head has, and the cluster still holds that.
func (o Options) checkLogsAreWhole(ctx context.Context, c *client.Client, objects map[string]client.Object, listed []string) error {
	for _, log := range listed {
		if _, has := objects[logs.HeadName(log)]; has {
			continue
		}
		if page, _, err := o.peek(ctx, c, log, client.Last(0)); err != nil {
			return err
		} else if page.Last > 0 || page.Retention != (client.Retention{}) {
			return errLogLeftOut
		}
	}
	for _, g := range gapsIn(objects) {
		if page, next, err := o.peek(ctx, c, g.log, g.after); err != nil {
			return err
		} else if len(page.Entries) > 0 || next != 0 && next < g.before {
			return errLogLeftOut
		}
	}
	return nil
}

// peek reads the entry that follows a number. If that has gone, next is where the log goes on.
func (o Options) peek(ctx context.Context, c *client.Client, log string, after int64) (page client.LogPage, next int64, err error) {
	err = o.retry(ctx, func(ctx context.Context) (err error) {
		page, err = c.ReadLog(ctx, log, after, 1)
		return err
	})
	switch trimmed, isTrimmed := errors.AsType[*client.TrimmedError](err); {
	case isTrimmed:
		return page, trimmed.Next, nil
	case errors.Is(err, client.ErrLogGone):
		return page, 0, nil
	case predatesLogs(err):
		return page, 0, errLogsBesideOldServer
	}
	return page, 0, err
}

// gap is a run of entries between two numbers that a head has and a snapshot lacks. As a rule they have expired.
type gap struct {
	log           string
	after, before int64
}

func gapsIn(objects map[string]client.Object) (gaps []gap) {
	indexes := map[string][]uint64{}
	for name := range objects {
		if index, isEntry := logs.Index(name); isEntry {
			indexes[logs.Owner(name)] = append(indexes[logs.Owner(name)], index)
		}
	}
	for name, o := range objects {
		if !logs.IsHead(name) {
			continue
		}
		h, _ := logs.Decode(o.Value)
		log, previous := logs.Owner(name), h.Trimmed
		found := slices.DeleteFunc(indexes[log], func(index uint64) bool { return !h.Has(index) })
		slices.Sort(found)
		for _, index := range append(found, h.Last+1) {
			if index > previous+1 {
				gaps = append(gaps, gap{log, h.Number(previous), h.Number(index)})
			}
			previous = index
		}
	}
	return gaps
}
