package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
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

var (
	errOpenPlaces      = errors.New("the servers are of an earlier release, and would serve places that are half restored; restore with that release's program, or upgrade them")
	errMayBeOpenPlaces = fmt.Errorf("%w: the servers are of an earlier release, and only their status says whether they would serve places that are half restored; "+
		"use a token that may see it, restore with that release's program, or upgrade them", client.ErrDenied)
)

// checkPlacesClose refuses servers that may ignore a mark. Some that heed it say so only in their status.
func (r *restorer) checkPlacesClose(ctx context.Context, wanted []space.Space) error {
	if !slices.ContainsFunc(wanted, func(s space.Space) bool { return r.sequenced[s.Name] }) || r.cluster.(catalogued).Stats().ClosesPlaces {
		return nil
	}
	return r.retry(ctx, func(ctx context.Context) error {
		switch status, err := r.cluster.(catalogued).Status(ctx); {
		case errors.Is(err, client.ErrDenied):
			return errMayBeOpenPlaces
		case err == nil && !status.Self.ClosesPlaces:
			return errOpenPlaces
		default:
			return err
		}
	})
}

// closes reports whether a place is restored as a whole. A tag that is too long for a mark leaves no room for many names.
func (r *restorer) closes(p place) bool {
	mark := space.RestoreMark(p.tag)
	return r.sequenced[p.space] && mark != "" && len(mark) <= client.MaxName
}

func (r *restorer) restoreUnit(ctx context.Context, p place, objects map[string]client.Object) error {
	if r.closes(p) {
		w := &placeWriter{restorer: r, place: p, db: r.cluster.(catalogued).Space(p.space), objects: objects, entries: cutEntries(objects), markName: space.RestoreMark(p.tag), mark: r.mark}
		return restoring(p.String(), w.write(ctx))
	}
	for name, object := range objects {
		qualified := space.Qualify(p.space, name)
		if err := r.restore(ctx, qualified, object); err != nil {
			return restoring(qualified, err)
		}
	}
	r.spare(p, objects)
	return nil
}

func restoring(name string, err error) error {
	if err != nil {
		return fmt.Errorf("restoring %s: %w", api.Quote(name), err)
	}
	return nil
}

// placeWriter makes a place appear at one moment. It closes the place, judges it as it then is, and opens it with its last write.
// Each write is on condition that the mark is still its own.
type placeWriter struct {
	*restorer
	place
	db       *client.Client
	objects  map[string]client.Object
	entries  map[string]map[string]client.Object // see cutEntries
	markName string
	mark     mark

	left    []string       // to be written
	deletes nameSet        // those of them that are to be deleted
	closing client.Version // of the mark, while the place is closed
	begun   bool           // the mark is not empty
}

func (w *placeWriter) write(ctx context.Context) error {
	if w.existing == Keep && !w.isClosed(w.place) { // to close a place that is to be kept would fail applications' calls for nothing
		current, changed, err := w.compare(ctx)
		if changed {
			w.plan(current, true)
		}
		if changed || err != nil {
			return err
		}
	}
	defer w.leave(ctx)
	err := w.retry(ctx, w.close)
	if err == nil {
		err = w.judge(ctx)
	}
	for err == nil && w.closing != nil {
		err = w.upload(ctx, w.nextBytes(), w.sendSome)
	}
	if errors.Is(err, client.ErrUnknown) {
		return w.note(func(o *Outcome) { o.Doubtful = append(o.Doubtful, w.place.String()) })
	}
	return err
}

// close takes over any mark that it may. An interruption doesn't cut its write short, since the mark could then not be removed.
func (w *placeWriter) close(ctx context.Context) error {
	condition, value := client.IfAbsent(), []byte(nil)
	for ctx.Err() == nil {
		version, err := w.db.Put(context.WithoutCancel(ctx), w.markName, value, condition)
		found, conflict := errors.AsType[*client.ConditionError](err)
		if !conflict {
			w.closing, w.begun = version, len(value) > 0
			return err
		}
		if condition, value = client.IfAbsent(), found.Current.Value; found.Found {
			condition = client.IfVersion(found.Current.Version)
		}
		if w.mark = w.restorer.mark; len(value) > 0 {
			if w.mark, err = w.mark.succeed(w.place, value); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

// leave opens a place in which nothing has been written.
func (w *placeWriter) leave(ctx context.Context) {
	if w.closing != nil && (w.begun || w.db.Delete(context.WithoutCancel(ctx), w.markName, client.IfVersion(w.closing)) != nil) {
		w.note(func(o *Outcome) { o.Closed = append(o.Closed, w.place.String()) })
	}
}

// judge decides what is left to write. Applications may have changed the place since judgePlaces saw it.
func (w *placeWriter) judge(ctx context.Context) error {
	current, changed, err := w.compare(ctx)
	if err != nil {
		return err
	}
	if w.mark.Replace {
		w.planDeletes(current)
	}
	w.plan(current, changed && !w.begun && !w.mark.Replace)
	return nil
}

// compare reads the place, open or closed, and reports whether writing it would mix two moments.
func (w *placeWriter) compare(ctx context.Context) (current map[string]client.Object, changed bool, err error) {
	prefix, reading := "", ctx
	if w.mark.Overwrite {
		prefix = string(w.mark.Prefix)
	}
	if w.mark.Overwrite || w.begun {
		reading = api.WithNamesOnly(ctx)
	}
	if current, err = w.places.snapshot(reading, w.space, w.markName, prefix, nil); err != nil {
		return nil, false, err
	}
	dropLostAndFound(current, w.objects)
	if !api.WantsNamesOnly(reading) {
		dropSwept(current)
	} else if err := w.dropDeletedLogs(ctx, current); err != nil {
		return nil, false, err
	}
	is, was := placeState{current, cutEntries(current)}, placeState{w.objects, w.entries}
	for name := range current {
		_, inBackup := w.objects[name]
		changed = changed || !inBackup || !w.mark.Overwrite && !is.sameAs(was, name)
	}
	return current, changed, nil
}

// dropDeletedLogs is dropSwept for a snapshot of names. It reads each log that the backup lacks, until one exists and so decides the matter.
func (w *placeWriter) dropDeletedLogs(ctx context.Context, current map[string]client.Object) error {
	for name := range current {
		if _, inBackup := w.objects[name]; inBackup || !logs.IsHead(name) || w.begun || w.mark.Replace {
			continue
		}
		log, err := w.places.snapshot(ctx, w.space, w.markName, logs.Owner(name), nil)
		if h, _ := logs.Decode(log[name].Value); err != nil || h.Exists() {
			return err
		}
		delete(current, name)
	}
	return nil
}

// plan lists the objects to write, and counts the others.
func (w *placeWriter) plan(current map[string]client.Object, changed bool) {
	w.note(func(o *Outcome) {
		for _, name := range slices.Sorted(maps.Keys(w.objects)) {
			_, exists := current[name]
			if mayBePartial := w.begun && logs.IsHead(name); exists && !mayBePartial && (changed || !w.mark.Overwrite) {
				o.Kept++
			} else if logs.IsHead(name) && !changed {
				w.planLog(name)
			} else if !exists && expired(w.objects[name]) {
				o.Expired++
			} else {
				w.left = append(w.left, name)
			}
		}
		if changed {
			o.leaveOut(w.place, len(w.left))
			if len(w.left) == 0 && w.mark.Overwrite {
				o.LeftOutOf = append(o.LeftOutOf, w.place.String())
			}
			w.left = nil
		}
	})
}

// sendSome makes one commit, of the first objects that are left.
func (w *placeWriter) sendSome(ctx context.Context) error {
	value, own := w.mark.encode(), client.IfVersion(w.closing)
	n := w.fitting(api.MaxTransactionBytes - len(w.markName) - len(value))
	withMark, opens := client.Put(w.markName, value, own), n == len(w.left)
	large := n == 0 && !opens && w.begun
	if opens {
		withMark = client.Delete(w.markName, own)
	} else if large {
		n, withMark = 1, client.Check(w.markName, own)
	}
	var steps []client.Step
	for _, name := range w.left[:n] {
		steps = append(steps, w.stepFor(name))
	}
	done, err := w.db.Commit(ctx, append(steps, withMark)...)
	failed, _ := errors.AsType[*client.StepError](err)
	switch {
	case failed != nil && failed.Step < n && logs.IsRecord(w.left[failed.Step]):
		return fmt.Errorf("%w: the servers don't take a record of %s", ErrDamaged, quote(w.left[failed.Step]))
	case failed != nil && failed.Step < n: // a plain put has made that object meanwhile
		w.left = slices.Delete(w.left, failed.Step, failed.Step+1)
		return w.note(func(o *Outcome) { o.Kept++ })
	case failed != nil:
		return errors.New("another restore has taken the place over, or its mark was deleted")
	case err != nil:
		return err
	case opens:
		w.closing = nil
	case !large:
		w.closing, w.begun = done.Version, true
	}
	sent := w.left[:n]
	written := slices.DeleteFunc(slices.Clone(sent), func(name string) bool { return w.deletes[name] })
	w.left = w.left[n:]
	return w.note(func(o *Outcome) {
		o.Written += countObjects(written)
		o.Deleted += int64(len(sent) - len(written))
	})
}

// nextBytes is about the size of sendSome's next commit.
func (w *placeWriter) nextBytes() (bytes int) {
	for _, name := range w.left[:min(len(w.left), max(1, w.fitting(api.MaxTransactionBytes)))] {
		bytes += len(w.objects[name].Value)
	}
	return bytes
}

// fitting is how many of the objects that are left a commit has room for, beside the mark.
func (w *placeWriter) fitting(bytes int) int {
	most := min(api.MaxTransactionNames-1, len(w.left))
	for n, name := range w.left[:most] {
		if bytes -= len(name) + len(w.objects[name].Value); bytes < 0 {
			return n
		}
	}
	return most
}
