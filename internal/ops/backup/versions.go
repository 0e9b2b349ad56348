package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/tags"
	"github.com/theseus-mem/theseus/internal/wait"
)

// ErrLowerVersions says that a restore wrote nothing, because versions might have fallen.
var ErrLowerVersions = errors.New("the cluster can't be made to give out versions above the backup's")

// versioned is a Cluster whose versions are dated, as a real one's are.
type versioned interface {
	Clock() uint64
	RaiseVersions(ctx context.Context, r client.Raise) (client.Raise, error)
	ListPageWithDeleted(ctx context.Context, prefix, cursor string, limit int) (client.Page, error)
	LatestVersion(ctx context.Context, name string) (v client.Version, exists bool, err error)
}

var _ versioned = (*client.Client)(nil)

const (
	// A floor takes a few steps, each begun by a call. They are quick in a small cluster, so the pauses start short.
	raiseSoonest    = 20 * time.Millisecond
	raiseEvery      = 250 * time.Millisecond
	readClockWithin = 5 * time.Second
	raisesAtOnce    = 4 // spaces
)

// timeOf is the time in a version, in microseconds of the cluster clock.
func timeOf(v client.Version) uint64 {
	tag, _ := tags.Parse(v)
	return tag.Time
}

// floor is a time above every version in the backup. One that doesn't say is taken to have had a right clock.
func (m Manifest) floor() uint64 {
	if m.Newest == nil {
		return uint64(max(m.Ended.UnixMicro(), 0)) + 1
	}
	return *m.Newest + 1
}

// raiseVersions makes every object that the cluster creates from now on get a version above the floor, whether or not
// the backup has its name. It waits for as long as shards are being raised, and for Timeout without that.
//
// It returns the floor, which may be later than was asked for, and the most by which the cluster clock can be ahead of this machine's.
func (o Options) raiseVersions(ctx context.Context, c versioned, r client.Raise) (raised uint64, lead time.Duration, err error) {
	lead = math.MaxInt64
	fewest, progressAt, pause := 0, time.Now(), raiseSoonest
	for {
		limited, cancel := context.WithTimeout(ctx, time.Minute)
		asked := time.Now()
		next, err := c.RaiseVersions(limited, r)
		if cancel(); err == nil {
			r, lead = next, min(lead, time.UnixMicro(int64(next.Now)).Sub(asked))
		}
		early := time.Duration(r.Early) * time.Microsecond
		switch {
		case err != nil && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknown):
			return 0, 0, fmt.Errorf("%w: %w", ErrLowerVersions, err)
		case err != nil:
		case r.Left == 0:
			return r.Floor, lead, nil
		case o.tooEarly(early) != nil:
			return 0, 0, o.tooEarly(early)
		case early > 0 || fewest == 0 || r.Left < fewest:
			fewest, progressAt = r.Left, time.Now()
		default:
			err = fmt.Errorf("%d shards have a member that is down or still copying", r.Left)
		}
		if err != nil && time.Since(progressAt) > o.Timeout {
			return 0, 0, fmt.Errorf("%w: %w: %v", ErrLowerVersions, client.ErrUnavailable, err)
		}
		sleep := pause
		if err == nil && early > 0 {
			sleep = min(early, raiseEvery)
		} else {
			pause = min(pause*3/2, raiseEvery)
		}
		if !wait.Sleep(ctx, sleep) {
			return 0, 0, context.Cause(ctx)
		}
	}
}

// tooEarly refuses a floor that the cluster clock won't reach within Timeout.
func (o Options) tooEarly(by time.Duration) error {
	if by > max(o.Timeout, 2*time.Second) {
		return fmt.Errorf("%w: its clock is %v behind the backup's newest version", ErrLowerVersions, by.Round(time.Second))
	}
	return nil
}

// readClock needs what a raise does: an administrator's token, and a confirmed clock.
func readClock(ctx context.Context, c versioned) (time.Time, error) {
	r, err := c.RaiseVersions(ctx, client.Raise{Floor: math.MaxInt64}) // a floor that is still to come only reads the clock
	return time.UnixMicro(int64(r.Now)), err
}

// checkClock fails if the clock or the token would make raiseVersions fail. It changes nothing.
func (o Options) checkClock(ctx context.Context, c versioned, floor uint64) error {
	return o.retry(ctx, func(ctx context.Context) error {
		now, err := readClock(ctx, c)
		if errors.Is(err, client.ErrUnknown) {
			err = fmt.Errorf("%w: %v", client.ErrUnavailable, err)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrLowerVersions, err)
		}
		return o.tooEarly(time.UnixMicro(int64(floor)).Sub(now))
	})
}

// clockLead is the lead that raiseVersions returns, for a restore that raises nothing. It is nil unless the
// token is an administrator's and the clock is confirmed: by any other reading, objects might expire early.
func (o Options) clockLead(ctx context.Context, c versioned) *time.Duration {
	ctx, cancel := context.WithTimeout(ctx, min(o.Timeout, readClockWithin))
	defer cancel()
	asked := time.Now()
	now, err := readClock(ctx, c)
	if err != nil {
		return nil
	}
	return new(now.Sub(asked))
}
