package engine

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
)

const turnLoadBytes = 4 << 20 // a few milliseconds of copying

// load is a value that the node has asked for.
type load struct {
	shard   quorum.Shard
	name    string
	done    func(register.Version)
	version register.Version
	cached  bool
}

func (h host) Load(shard quorum.Shard, name string, done func(register.Version)) {
	h.wanted = append(h.wanted, load{shard: shard, name: name, done: done})
}

// loadWanted runs in each turn. The turn or a helper reads the values that are in the page cache, and the world reads the others.
func (e *Engine) loadWanted() {
	if !e.helperLoads && len(e.loading) == 0 {
		e.loading, e.wanted = e.wanted, e.loading
	}
	switch {
	case e.helperLoads || len(e.loading) == 0:
	case e.world.Helped():
		e.helperLoads = true
		e.world.Help(func() {
			n := e.readCached()
			e.world.Post(func() {
				if e.Enter() {
					e.finishLoads(n)
				}
			})
		})
	default:
		e.finishLoads(e.readCached())
	}
}

// readCached returns how many loads it has tried. After turnLoadBytes the rest wait for
// the next turn, so that many large values don't keep the server from its sockets.
func (e *Engine) readCached() (n int) {
	for read := 0; n < len(e.loading) && read < turnLoadBytes; n++ {
		l := &e.loading[n]
		l.version, l.cached = e.world.LoadCached(l.shard, l.name)
		l.version.Value = l.version.Value.Adopted()
		read += len(l.version.Value.Data)
	}
	return n
}

func (e *Engine) finishLoads(n int) {
	for i := 0; i < n && !e.world.Stopped(); i++ {
		if l := &e.loading[i]; l.cached {
			e.node.Run(func() { l.done(l.version) })
			l.version.Value.Free()
		} else {
			e.world.LoadSlowly(l.shard, l.name, l.done)
		}
	}
	if e.loading, e.helperLoads = slices.Delete(e.loading, 0, n), false; len(e.loading)+len(e.wanted) > 0 {
		e.world.Wake()
	}
}
