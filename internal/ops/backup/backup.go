package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Cluster is the part of a client.Client that backups use.
type Cluster interface {
	ListPage(ctx context.Context, prefix, cursor string, limit int) (client.Page, error)
	GetMany(ctx context.Context, names ...string) (map[string]client.Object, error)
	Put(ctx context.Context, name string, value []byte, opts ...client.WriteOption) (client.Version, error)
}

// Options are shared by Take and Restore.
type Options struct {
	Parallel int           // objects for each round trip
	Timeout  time.Duration // for which one call is retried while the cluster refuses it
	Progress func(Tally)   // called about once a second, never twice at once

	CallTimeout time.Duration // of each attempt, for Find and Contents.Delete; zero is 20 s

	// LowerVersions lets a restore go ahead at once, without an administrator's token, and whatever the cluster's clock
	// says. It is off because versions may then fall, which breaks fencing. See journal/bugs/restore-lowers-versions.md.
	LowerVersions bool

	Spaces []string // the only ones to take or restore; none means all
	// Reach is the spaces that the token names, if that is known. If all are wanted and there are others, Take copies these, as a Partial backup.
	Reach []string
	// OtherSpaces lets a restore use the cluster's spaces as they are, and number new ones as they come. It is off because a Redis
	// client could then select other data, or a space promise less than it did. Turn it on for a cluster in other regions. See journal/naming-spaces.md.
	OtherSpaces bool
}

// Tally counts objects and the bytes of their values.
type Tally struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

const (
	partBytes = 32 << 20 // a part ends with the object that takes it past this
	batchSize = 32       // names in one GetMany

	// What one connection may have under way, less room for a listing and for values that are larger than those before.
	mostRequests = frontend.MaxRequests - batchSize
	mostBytes    = frontend.ConnectionBytes * 3 / 4

	callTimeout = 20 * time.Second
	firstPause  = 50 * time.Millisecond
	maxPause    = 2 * time.Second
)

// retry repeats a call with exponential backoff while it fails as unavailable or full. Those errors mean that the call had no
// effect, so even a write is safe to repeat. A restore can itself fill a cluster for a while, with the records of its updates.
func (o Options) retry(ctx context.Context, call func(context.Context) error) error {
	return o.backOff(ctx, func() error { return o.callOnce(ctx, call) })
}

func (o Options) callOnce(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(o.CallTimeout, callTimeout))
	defer cancel()
	return call(ctx)
}

func (o Options) backOff(ctx context.Context, attempt func() error) error {
	began := time.Now()
	for pause := firstPause; ; pause = min(2*pause, maxPause) {
		err := attempt()
		if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrFull) || time.Since(began) > o.Timeout {
			return err
		}
		if !wait.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
}

// list gives visit each page of names, until it returns false.
func (o Options) list(ctx context.Context, c Cluster, prefix string, visit func(names []string) bool) error {
	for cursor := ""; ; {
		var page client.Page
		err := o.retry(ctx, func(ctx context.Context) (err error) {
			page, err = c.ListPage(ctx, prefix, cursor, o.pageNames())
			return err
		})
		if cursor = page.Cursor; err != nil || !visit(page.Names) || cursor == "" {
			return err
		}
	}
}

// pageNames keeps a listing ahead of the calls on its names, though a page takes two round trips.
func (o Options) pageNames() int { return max(1000, 4*o.Parallel) }

// read returns those of the objects that exist. It asks again only for those that it
// hasn't got, or a token's rate of bytes could be used up for ever on the same few.
func (o Options) read(ctx context.Context, c Cluster, names ...string) (map[string]client.Object, error) {
	objects, names := map[string]client.Object{}, slices.Clone(names)
	for {
		before := len(objects)
		err := o.retry(ctx, func(ctx context.Context) error {
			found, err := c.GetMany(ctx, names...)
			maps.Copy(objects, found)
			names = slices.DeleteFunc(names, func(name string) bool { _, ok := found[name]; return ok })
			return err
		})
		if !errors.Is(err, client.ErrUnavailable) || len(objects) == before {
			return objects, err
		}
	}
}

// meter counts objects and bytes, and reports them to Options.Progress once a second.
type meter struct {
	tell func(Tally)

	mu     sync.Mutex
	tally  Tally
	toldAt time.Time
}

func (o Options) meter() *meter { return &meter{tell: o.Progress, toldAt: time.Now()} }

func (m *meter) add(value []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tally.Objects++
	m.tally.Bytes += int64(len(value))
	if m.tell != nil && time.Since(m.toldAt) >= time.Second {
		m.toldAt = time.Now()
		m.tell(m.tally)
	}
}
