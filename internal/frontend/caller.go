package frontend

import (
	"fmt"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/api"
)

// ErrAbandoned refuses a write whose caller has hung up. That caller may have written again elsewhere, and this would undo it.
var ErrAbandoned = fmt.Errorf("%w: the connection was closed before the write began; keep it open until the answer", api.ErrUnavailable)

// Caller remembers that a connection's other end has given up, since the signs of that pass once the server answers.
type Caller struct {
	Abandoned func() bool // see package hangup
	gone      atomic.Bool
}

// Gone looks at the connection, unless it knows already.
func (c *Caller) Gone() bool {
	if !c.gone.Load() && c.Abandoned() {
		c.gone.Store(true)
	}
	return c.gone.Load()
}

// Guard returns objects that start no write once the caller has gone.
func (c *Caller) Guard(objects api.Objects) api.Objects { return guarded{objects, c} }

type guarded struct {
	api.Objects
	caller *Caller
}

func (g guarded) Do(req api.Request, done func(api.Result)) {
	if !req.Op.Reads() && g.caller.Gone() {
		done(api.Result{Err: ErrAbandoned})
		return
	}
	g.Objects.Do(req, done)
}
