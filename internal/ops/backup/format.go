package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// A backup has numbered parts, a manifest, and the checksums of both in the
// form that `sha256sum -c` reads. The checksums are written last, so a backup
// without them is unfinished. A part is a run of objects. Each is a name and a value,
// both after their length, and then when it expires, in Unix milliseconds or 0 for never.
// Numbers are uvarints. A name in a space is qualified. Format 3 has no logs (logs.go) or revocations, format 2 no spaces, and format 1 no expiry either.
const (
	format        = 4
	loglessFormat = 3 // is still written where it will do, so that the release before can restore it
	manifestFile  = "manifest.json"
	sumsFile      = "SHA256SUMS"
)

// The reasons to refuse a backup. Test with errors.Is.
var (
	ErrIncomplete = errors.New("it is not a finished backup")
	ErrDamaged    = errors.New("the backup is damaged")
	ErrVersion    = errors.New("the backup is in a format that this release can't read")
)

// Manifest describes a backup.
type Manifest struct {
	Format int       `json:"format"`
	Prefix []byte    `json:"prefix,omitempty"` // of every name in it
	Began  time.Time `json:"began"`
	Ended  time.Time `json:"ended"`
	Parts  int       `json:"parts"`
	// Newest is the latest time in any version that the cluster had given out, in microseconds. Early backups lack it.
	Newest *uint64 `json:"newest_version_time,omitempty"`
	// Spaces are those whose objects it has, by number.
	Spaces []space.Space `json:"spaces"`
	// WithLogs names those of them that have logs.
	WithLogs []string `json:"spaces_with_logs,omitempty"`
	// Revoked is the cluster's revocations of tokens, as it saves them.
	Revoked []byte `json:"revocations,omitempty"`
	Tally
	// Partial says that every space was wanted, and that the token reached only some.
	Partial bool `json:"partial,omitempty"`
}

func partFile(i int) string { return fmt.Sprintf("part-%06d", i+1) }

func checksum(b []byte) string { return fmt.Sprintf("%x", sha256.Sum256(b)) }

func appendField[T string | []byte](part []byte, field T) []byte {
	return append(binary.AppendUvarint(part, uint64(len(field))), field...)
}

func cutField(part []byte, most uint64) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(part)
	if n <= 0 || size > most || size > uint64(len(part)-n) {
		return nil, nil, false
	}
	return part[n:][:size], part[n:][size:], true
}

func appendObject(part []byte, name string, object client.Object) []byte {
	var expires int64
	if !object.Expires.IsZero() {
		expires = object.Expires.UnixMilli()
	}
	return binary.AppendUvarint(appendField(appendField(part, name), object.Value), uint64(expires))
}

func cutObject(part []byte, format int) (name string, object client.Object, rest []byte, ok bool) {
	key, rest, hasName := cutField(part, uint64(client.MaxName+space.MaxQualifier))
	object.Value, rest, ok = cutField(rest, client.MaxValue)
	if ok = ok && hasName && len(key) > 0; ok && format > 1 {
		expires, n := binary.Uvarint(rest)
		if rest, ok = rest[max(n, 0):], n > 0; expires > 0 {
			object.Expires = time.UnixMilli(int64(expires))
		}
	}
	return string(key), object, rest, ok
}

// Backup is one whose manifest and every part have been checked.
type Backup struct {
	Manifest
	from  location
	spool string            // the temporary folder that holds what came through a pipe
	sums  map[string]string // by file
}

// Open reads a whole backup from a folder, an S3 URL or the Pipe, and refuses it if anything is missing or wrong.
func Open(ctx context.Context, where string, progress func(Tally)) (_ *Backup, err error) {
	b := &Backup{sums: map[string]string{}}
	if where != Pipe {
		b.from, err = locate(ctx, where)
	} else if b.spool, err = os.MkdirTemp("", "theseus-backup-"); err == nil {
		b.from, err = folder(b.spool), unpack(ctx, pipe{ctx, os.Stdin}, folder(b.spool))
	}
	if err == nil {
		err = b.verify(ctx, progress)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("can't use the backup in %s: %w", where, err), b.Close())
	}
	return b, nil
}

// Close removes the temporary copy of a backup that came through a pipe.
func (b *Backup) Close() error { return os.RemoveAll(b.spool) }

func (b *Backup) verify(ctx context.Context, progress func(Tally)) error {
	if err := b.readManifest(ctx); err != nil {
		return err
	}
	m := Options{Progress: progress}.meter()
	err := b.each(ctx, func(_ string, object client.Object) error {
		m.add(object.Value)
		return nil
	})
	if err == nil && m.tally != b.Tally {
		return fmt.Errorf("%w: it holds %d objects, and should hold %d", ErrDamaged, m.tally.Objects, b.Objects)
	}
	return err
}

func (b *Backup) readManifest(ctx context.Context) error {
	sums, err := b.from.read(ctx, sumsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: it has no %s", ErrIncomplete, sumsFile)
	} else if err != nil {
		return err
	}
	for line := range strings.Lines(string(sums)) {
		sum, file, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "  ")
		b.sums[file] = sum
	}
	manifest, err := b.read(ctx, manifestFile)
	if err != nil {
		return err
	}
	if err = json.Unmarshal(manifest, &b.Manifest); b.Format < 1 || b.Format > format {
		return fmt.Errorf("%w: it has format %d and this release reads up to %d", ErrVersion, b.Format, format)
	}
	if b.Format < 3 {
		b.Spaces = []space.Space{{}}
	}
	return err
}

// read returns a file only if it matches its checksum.
func (b *Backup) read(ctx context.Context, file string) ([]byte, error) {
	content, err := b.from.read(ctx, file)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, file)
	case err == nil && checksum(content) != b.sums[file]:
		return nil, fmt.Errorf("%w: %s doesn't match %s", ErrDamaged, file, sumsFile)
	}
	return content, err
}

// each visits every object. It checks the parts anew, as they may have changed since Open.
func (b *Backup) each(ctx context.Context, visit func(name string, object client.Object) error) error {
	for i := range b.Parts {
		if ctx.Err() != nil { // a folder's reads don't look
			return context.Cause(ctx)
		}
		part, err := b.read(ctx, partFile(i))
		for err == nil && len(part) > 0 {
			name, object, rest, ok := cutObject(part, b.Format)
			if !ok {
				return fmt.Errorf("%w: %s makes no sense", ErrDamaged, partFile(i))
			}
			part, err = rest, visit(name, object)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
