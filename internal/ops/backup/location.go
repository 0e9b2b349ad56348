package backup

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// Pipe is the location that stands for standard output in Take, and for standard input in Open.
const Pipe = "-"

// A location is where a backup's files are kept: a folder or a path in a bucket.
type location interface {
	destination
	// read returns fs.ErrNotExist for a file that is missing.
	read(ctx context.Context, file string) ([]byte, error)
}

// A destination takes the files of a new backup.
type destination interface {
	// claim fails unless the destination can be written and is empty.
	claim(ctx context.Context) error
	// write never replaces a file, so two backups that are given one destination can't mix their parts.
	write(ctx context.Context, file string, content []byte) error
	// commit makes all that has been written durable.
	commit() error
}

// ErrLocation refuses a location that is neither a folder nor an S3 URL.
var ErrLocation = errors.New("a backup goes in a folder, in s3://BUCKET/PATH or through a pipe (-)")

// remoteLocation matches a first path element with a colon in it, as in
// gs://bucket/x, user@host:dir and rclone's remote:dir. A drive letter is local,
// and so is a name with a time of day in it.
var (
	remoteLocation = regexp.MustCompile(`^[^/\\]{2,}:`)
	timeOfDay      = regexp.MustCompile(`^[^/:]*\d\d:\d\d`)
)

// locate refuses any other kind of URL. Such a string is also a valid relative path, so an
// operator who asked for remote storage would get a backup on the machine that it was meant to outlive.
func locate(ctx context.Context, where string) (location, error) {
	if path, ok := strings.CutPrefix(where, "s3://"); ok {
		return openBucket(ctx, path)
	}
	if remoteLocation.MatchString(where) && !timeOfDay.MatchString(where) {
		return nil, fmt.Errorf("%w, and %q is none of these; write ./%s if a folder is meant", ErrLocation, where, where)
	}
	return folder(where), nil
}

var errTaken = errors.New("it is not empty; give each backup a place of its own")
