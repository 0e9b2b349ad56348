package load

import (
	"context"
	"sync/atomic"
	"time"
)

// deadlineGrain is the most by which a call's time falls short of opTimeout.
const deadlineGrain = 5 * time.Millisecond

// deadlines lets the calls that begin together share a context, which spares each a timer and a fifth of its garbage.
type deadlines struct{ latest atomic.Pointer[deadline] }

type deadline struct {
	context.Context
	cancel context.CancelFunc // never needed: its timer ends it
	made   time.Time
}

// next is the context for a call that begins now.
func (d *deadlines) next() context.Context {
	latest := d.latest.Load()
	if latest == nil || time.Since(latest.made) > deadlineGrain {
		latest = &deadline{made: time.Now()}
		latest.Context, latest.cancel = context.WithDeadline(context.Background(), latest.made.Add(opTimeout))
		d.latest.Store(latest)
	}
	return latest.Context
}
