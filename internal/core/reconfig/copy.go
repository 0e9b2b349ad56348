package reconfig

import (
	"github.com/theseus-mem/theseus/internal/core/expiry"
	"github.com/theseus-mem/theseus/internal/core/feed"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// Copy is one server's copy of a shard: its register, and the parts that are built on that.
// Each part calls only those above it in this list. Copy passes the register's events the other way.
type Copy struct {
	*register.Replica
	Feed    *feed.Feed
	Updates *update.Member
	Expiry  *expiry.Schedule

	shard *Shard
}

func newCopy(s *Shard) *Copy {
	c, self, host := &Copy{shard: s}, s.self, s.host
	c.Replica = register.NewReplica(self, host, s, c)
	c.Feed = feed.New(host, c.Replica, c)
	c.Updates = update.NewMember(self, host, c.Replica)
	c.Expiry = expiry.NewSchedule(self, host, c.Replica, c.Updates, c.Feed)
	return c
}

// Indexed, Synced and Release make c the register's Observer.
func (c *Copy) Indexed(e register.Entry) {
	if e.Damaged && e.Expires == 0 && register.Internal(e.Name) {
		e.Expires = 1 // its tag came alone, long after it was written, and it may be retired at any time
	}
	c.Updates.Indexed(e)
	c.Expiry.Set(e.Name, e.Expires)
	c.shard.indexed(e)
}

func (c *Copy) Synced(e register.Entry) { c.Feed.Synced(e) }

func (c *Copy) Watched(name string) bool { return c.Feed.Watched(name) }

func (c *Copy) Release(name string) bool {
	if c.Updates.Busy(name) || c.Updates.Keeps(name) || c.Feed.Awaited(name) {
		return false
	}
	c.Updates.Release(name)
	return true
}

// Receive reports false if the register has ignored the message.
func (c *Copy) Receive(from quorum.ServerID, m *register.Message) bool {
	heard := c.Replica.Receive(from, m)
	if heard && m.Kind == register.Carrier {
		c.Updates.Receive(from, m)
	}
	return heard
}

// SetView moves every part to a later view. The watchers of a copy that has left are sent elsewhere.
func (c *Copy) SetView(view quorum.View, configRange quorum.ConfigRange) {
	c.Feed.ViewChanged()
	c.Replica.SetView(view, configRange)
	c.Updates.ViewChanged()
	if !view.Has(c.shard.self) {
		c.Feed.WakeAll()
	}
}

// Serves reports whether the copy may coordinate operations.
func (c *Copy) Serves() bool { return c.shard.copy == c && c.shard.Serves() }

// MayShow reports whether a client may be told of a version that a quorum holds, without a word from another region.
func (c *Copy) MayShow(e register.Entry) bool { return c.Updates.MayShow(e) }

// Idle reports whether the copy is coordinating nothing.
func (c *Copy) Idle() bool { return c.Replica.Idle() && c.Updates.Idle() }

// Close ends an Idle copy.
func (c *Copy) Close() {
	c.Updates.Close()
	c.Replica.Close()
}
