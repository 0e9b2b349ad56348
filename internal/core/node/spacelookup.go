package node

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// maxLookups bounds the calls that wait to learn whether their spaces exist.
const maxLookups = 1024

// lookups share reads of the catalogue. Each waits for one that begins after it did.
type lookups struct {
	reading bool
	waiting []func(ok bool)
}

// RefreshSpaces calls done(true) once Spaces has every change that was agreed before this call, and otherwise done(false) by the timeout.
func (n *Node) RefreshSpaces(timeout time.Duration, done func(ok bool)) {
	defer n.finishEvent()
	n.cataloguer.refresh(timeout, done)
}

func (c *cataloguer) refresh(timeout time.Duration, done func(ok bool)) {
	if !c.shards.started() || len(c.lookups.waiting) >= maxLookups {
		done(false)
		return
	}
	once := func(ok bool) {
		if f := done; f != nil {
			done = nil
			f(ok)
		}
	}
	c.After(timeout, func() { once(false) })
	c.lookups.waiting = append(c.lookups.waiting, once)
	c.readForLookups()
}

func (c *cataloguer) readForLookups() {
	batch := c.lookups.waiting
	if c.lookups.reading || len(batch) == 0 {
		return
	}
	c.lookups = lookups{reading: true}
	c.read(func(_ register.Tag, ok bool) {
		c.lookups.reading = false
		for _, done := range batch {
			done(ok)
		}
		c.readForLookups()
	})
}

// beginInUnknownSpace is for a request whose space this server has not heard of.
func (n *Node) beginInUnknownSpace(lent Request, done func(Reply)) {
	req, deadline := lent.clone(), n.Now()+lent.Timeout
	n.RefreshSpaces(req.Timeout, func(ok bool) {
		shard, name, known := quorum.Locate(n.Status().Spaces(), req.Name)
		if req.Name, req.Timeout = name, deadline-n.Now(); known && req.Timeout > 0 {
			n.router.begin(n.shards.all[shard], 0, *req, done)
			return
		}
		missing := (ok || plant.Bug == "a space is called unknown without a read of the catalogue") && !known
		reply := failure(!missing && req.Attempt.IsRetry(), 0)
		reply.NoSpace = missing
		done(reply)
	})
}
