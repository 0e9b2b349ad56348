package frontend

import (
	"fmt"
	"net"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/socket/hangup"
)

// ErrAbandoned refuses a write whose caller has hung up. That caller may have written again elsewhere, and this would undo it.
var ErrAbandoned = fmt.Errorf("%w: the connection was closed before the write began; keep it open until the answer", api.ErrUnavailable)

var errWaitedTooLong = fmt.Errorf("%w: the write had to wait for so long that its caller may have given it up; send it again", api.ErrUnavailable)

// Caller remembers that a connection's other end has given up, since the signs of that pass once the server answers.
type Caller struct {
	Abandoned func() bool // see package hangup
	inDoubt   func() bool // likewise; needed by Guard
	gone      atomic.Bool
}

// CallerAt is for a connection that a goroutine reads.
func CallerAt(conn net.Conn, inDoubt func(net.Conn) bool) *Caller {
	return &Caller{Abandoned: func() bool { return hangup.Abandoned(conn) }, inDoubt: func() bool { return inDoubt(conn) }}
}

// Gone looks at the connection, unless it knows already.
func (c *Caller) Gone() bool {
	if !c.gone.Load() && c.Abandoned() {
		c.gone.Store(true)
	}
	return c.gone.Load()
}

// Guard returns objects that start no write once the caller has gone, or while it may have.
func (c *Caller) Guard(objects api.Objects) api.Objects { return guarded{objects, c} }

type guarded struct {
	api.Objects
	caller *Caller
}

func (g guarded) Do(req api.Request, done func(api.Result)) {
	switch writes := !req.Op.Reads(); {
	case writes && g.caller.Gone():
		done(api.Result{Err: ErrAbandoned})
	case writes && g.caller.inDoubt():
		done(api.Result{Err: errWaitedTooLong})
	default:
		g.Objects.Do(req, done)
	}
}
