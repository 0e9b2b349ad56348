package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// ErrNothingUnder refuses a prefix that is probably a mistake, since a restore that replaces it would only delete.
var ErrNothingUnder = errors.New("the backup has no object or log under that prefix")

// Under returns the backup that would have been taken of a prefix, in the named spaces or else all. It is
// a temporary copy, so that a restore needn't read the rest again. Close removes it.
func (b *Backup) Under(ctx context.Context, prefix string, spaces []string) (_ *Backup, err error) {
	if !strings.HasPrefix(prefix, string(b.Prefix)) {
		return nil, fmt.Errorf("the backup has only the names that start with %.80q, so the prefix must start with that too", b.Prefix)
	}
	m := b.Manifest
	m.Format, m.Prefix, m.Newest, m.Parts, m.WithLogs = format, []byte(prefix), new(b.floor()-1), 0, nil
	if m.Spaces, err = b.chosen(spaces); err != nil {
		return nil, err
	}
	spool, err := os.MkdirTemp("", "theseus-backup-")
	if err != nil {
		return nil, err
	}
	part := &Backup{from: folder(spool), spool: spool, sums: map[string]string{}}
	if err = b.copyTo(ctx, &writer{to: folder(spool), meter: Options{}.meter(), manifest: m}); err == nil {
		err = part.readManifest(ctx)
	}
	if err == nil && part.Objects == 0 {
		err = ErrNothingUnder
	}
	if err != nil {
		return nil, errors.Join(err, part.Close())
	}
	return part, nil
}

// copyTo writes what the writer's manifest covers, in the same order.
func (b *Backup) copyTo(ctx context.Context, w *writer) error {
	wanted, prefix := namesOf(w.manifest.Spaces), string(w.manifest.Prefix)
	err := b.each(ctx, func(qualified string, object client.Object) error {
		in, name := space.Split(qualified)
		if !wanted[in] || !strings.HasPrefix(logs.Owner(name), prefix) {
			return nil
		}
		if logs.IsRecord(name) {
			w.noteLogs(in)
		}
		return w.add(ctx, in, map[string]client.Object{name: object})
	})
	if err != nil {
		return err
	}
	return w.finish(ctx)
}

func namesOf(spaces []space.Space) nameSet {
	names := nameSet{}
	for _, s := range spaces {
		names[s.Name] = true
	}
	return names
}
