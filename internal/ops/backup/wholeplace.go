package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// eachUnit visits what is restored together, by plain names: a place of a space with transactions, or else one object.
// A backup has a place's objects next to each other.
func (r *restorer) eachUnit(ctx context.Context, b *Backup, visit func(place, map[string]client.Object) error) error {
	var current place
	objects := map[string]client.Object{}
	err := b.each(ctx, func(qualified string, object client.Object) (err error) {
		p := placeOf(qualified)
		if len(objects) > 0 && (p != current || !r.sequenced[p.space]) {
			err, objects = visit(current, objects), map[string]client.Object{}
		}
		current, objects[api.Plain(qualified)] = p, object
		return err
	})
	if err != nil || len(objects) == 0 {
		return err
	}
	return visit(current, objects)
}

func (r *restorer) restoreUnit(ctx context.Context, p place, objects map[string]client.Object) (err error) {
	names := slices.Sorted(maps.Keys(objects))
	unit := space.Qualify(p.space, names[0])
	if len(names) == 1 && !r.isClosed(p) {
		err = r.restore(ctx, unit, objects[names[0]])
	} else {
		w := &placeWriter{restorer: r, place: p, db: r.cluster.(catalogued).Space(p.space), objects: objects, left: names, closed: r.isClosed(p)}
		unit, err = p.String(), w.write(ctx)
	}
	if err != nil {
		return fmt.Errorf("restoring %s: %w", api.Quote(unit), err)
	}
	return nil
}

// placeWriter makes a place appear at one moment. If one transaction can't hold it, the first closes it with its mark, and the last opens it.
type placeWriter struct {
	*restorer
	place
	db      *client.Client
	objects map[string]client.Object
	left    []string // to be written
	closed  bool
}

func (w *placeWriter) write(ctx context.Context) error {
	if all := len(w.left); w.existing != Overwrite {
		w.left = slices.DeleteFunc(w.left, func(name string) bool { return w.occupied[w.place][name] })
		w.note(func(o *Outcome) { o.Kept += int64(all - len(w.left)) })
	}
	for len(w.left) > 0 || w.closed {
		var sent []string
		err := w.retry(ctx, func(ctx context.Context) (err error) {
			sent, err = w.sendSome(ctx)
			return err
		})
		switch {
		case errors.Is(err, client.ErrConditionFailed):
			w.yield(err)
		case err == nil, errors.Is(err, client.ErrUnknown) && w.seenWhole(ctx, sent):
			w.left = w.left[len(sent):]
			w.note(func(o *Outcome) { o.Written += int64(len(sent)) })
		case errors.Is(err, client.ErrUnknown):
			return w.note(func(o *Outcome) { o.Doubtful = append(o.Doubtful, w.place.String()) })
		default:
			return err
		}
	}
	return nil
}

// sendSome makes one write, of the first objects that are left.
func (w *placeWriter) sendSome(ctx context.Context) (sent []string, err error) {
	mark := space.RestoreMark(w.tag)
	closes := len(mark) <= client.MaxName // a longer tag leaves no room for many names
	steps := w.fitting(api.MaxTransactionNames, api.MaxTransactionBytes)
	if w.closed || len(steps) < len(w.left) {
		steps = w.fitting(api.MaxTransactionNames-1, api.MaxTransactionBytes-len(mark)-len(w.mark))
	}
	sent, closes = w.left[:len(steps)], closes && len(steps) < len(w.left)
	switch {
	case len(sent) == 0 && len(w.left) > 0 && closes == w.closed: // no transaction has room for it
		large := w.objects[w.left[0]]
		_, err = w.db.Put(ctx, w.left[0], large.Value, w.optionsFor(large)...)
		return w.left[:1], err
	case closes:
		steps = append(steps, client.Put(mark, w.mark))
	case w.closed:
		steps = append(steps, client.Delete(mark))
	case len(steps) == 0:
		return nil, nil
	}
	if _, err = w.db.Commit(ctx, steps...); err == nil {
		w.closed = closes
		w.note(func(o *Outcome) { o.ClosedPlace = o.ClosedPlace || closes })
	}
	return sent, err
}

// fitting returns the puts of as many objects as there is room for, and drops those among them that have expired.
func (w *placeWriter) fitting(names, bytes int) (steps []client.Step) {
	for n := 0; n < min(names, len(w.left)); n = len(steps) {
		name := w.left[n]
		object := w.objects[name]
		if w.leavesOut(space.Qualify(w.space, name), object) {
			copy(w.left[1:], w.left[:n])
			w.left = w.left[1:]
			w.note(func(o *Outcome) { o.Expired++ })
			continue
		}
		if bytes -= len(name) + len(object.Value); bytes < 0 {
			break
		}
		steps = append(steps, client.Put(name, object.Value, w.optionsFor(object)...))
	}
	return steps
}

// yield is for an object that an application has made since the place was judged. A place that is still untouched is left to it.
func (w *placeWriter) yield(err error) {
	taken := 0
	if failed, ok := errors.AsType[*client.StepError](err); ok {
		taken = failed.Step
	}
	w.left = slices.Delete(w.left, taken, taken+1)
	w.note(func(o *Outcome) {
		if o.Kept++; !w.closed {
			o.leaveOut(w.place, len(w.left))
			w.left = nil
		}
	})
}

// seenWhole is for a write of unknown outcome.
func (w *placeWriter) seenWhole(ctx context.Context, sent []string) bool {
	return !w.closed && len(sent) == len(w.left) && w.seenToHold(ctx, space.Qualify(w.space, sent[0]), w.objects[sent[0]])
}
