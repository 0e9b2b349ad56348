package node

import (
	"bytes"
	"time"

	"github.com/theseus-mem/theseus/internal/core/catalogue"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// cataloguer keeps this server's copy of the catalogue of spaces.
//
// A change is agreed by compare-and-swap on one object of the default space (spacechange.go). Every server also keeps all that it
// knows to be agreed on its disk, and gossips it. So a space serves whatever becomes of that object's shard.
// The object is read only to change it, to be sure that a space doesn't exist (spacelookup.go), and for rule 3.
//
// A server founds its copies of a new space's shards as soon as it learns of the space. They are
// empty and have a vote, so it must do that once at most, and must not leave without having done it:
//
//  1. It saves the shards' records before the catalogue, so a catalogue on the disk implies its records.
//  2. It is named as a founder only after a durable pledge. Its drain can't end while the pledge is open,
//     which is until it knows the catalogue's next version. If none comes, it writes one itself.
//  3. A disk that may have gone back is not proven until it has read the object. A space that it had
//     forgotten is thus founded while the disk is unproven, and those copies catch up before they vote.
//  4. A proven disk that is named without a pledge is a copy of the one that gave it, or has gone back. It has amnesia in those shards.
//  5. It pledges only once a majority of the object's shard has checked its disk, as a newcomer does before it consents.
//     Otherwise twins on two sides of a cut could both pledge, and both found one seat.
//
// spec/catalogue.pml is the model.
type cataloguer struct {
	*env
	node *Node

	known   catalogue.Catalogue
	encoded []byte
	sum     uint64 // of encoded, or zero if nothing has been agreed
	pledge  uint64 // the latest version that may name this server as a founder

	checked   bool // this start has read the object
	pledgedAt time.Duration
	offerAt   time.Duration

	lookups lookups
	mender  mender
	changes []*spaceChange // the first is under way
}

// SavedCatalogue is what a server's disk has of the catalogue.
type SavedCatalogue struct {
	catalogue.Catalogue
	Pledge uint64
}

// CatalogueNews carries its sender's whole catalogue. A receiver that knows more answers with its own.
type CatalogueNews struct {
	Encoded []byte // may be left out of an answer, if the asker has the same
	Ask     uint64 // a round: answer once you have synced this
	Pledge  bool   // beside Ask: and your pledge for the next version, or else don't answer
	Answer  uint64
}

func (c *cataloguer) set(known catalogue.Catalogue) {
	c.known, c.encoded = known, known.Encode()
	if known.Version > 0 {
		c.sum = quorum.HashName(string(c.encoded)) | 1
	}
}

func (c *cataloguer) save() { c.wrote(c.host.SaveCatalogue(SavedCatalogue{c.known, c.pledge})) }

func (c *cataloguer) pledgeIsOpen() bool { return c.pledge > c.known.Version }

// adopt takes in an encoded catalogue that has been agreed. It reports false if the node must not go on with it.
func (c *cataloguer) adopt(encoded []byte) bool { return c.adoptValue(encoded, register.Tag{}) }

// adoptValue is adopt for what the object has at this tag.
func (c *cataloguer) adoptValue(encoded []byte, tag register.Tag) bool {
	if len(encoded) == 0 || string(encoded) == string(c.encoded) && c.includes(tag) {
		return true
	}
	other, err := catalogue.Decode(encoded)
	if err != nil || c.node.departed {
		return false
	}
	other.Version = max(other.Version, tag.RMW)
	merged, overruled := c.known.Merge(other)
	if overruled { // this disk's shards have numbers that now belong to another space
		c.node.Operator().Depart()
		c.host.Reached(0, reconfig.Forgot)
		return false
	}
	had, before, expected := len(c.known.Entries), c.sum, c.pledgeIsOpen() || !c.node.Status().DiskProven() || plant.Bug == "a space is founded without a pledge"
	if c.set(merged); c.sum == before {
		return true
	}
	var layout [][]quorum.ServerID
	for _, e := range merged.Entries[had:] {
		layout = append(layout, e.Layout...)
	}
	records := c.node.found(layout, expected)
	c.save() // last, by rule 1
	c.node.openShards(records, nil)
	c.node.diskCheck.shardsAdded(len(layout))
	c.node.directory.spacesChanged()
	return true
}

// includes reports whether this server knows all that the object had at a tag. Only updates write it, and each raises the RMW.
func (c *cataloguer) includes(tag register.Tag) bool { return c.known.Version >= tag.RMW }

// offer starts an exchange with a peer whose catalogue is different.
func (c *cataloguer) offer(to quorum.ServerID) {
	if c.shards.started() && c.Now() >= c.offerAt {
		c.offerAt = c.Now() + timing.Tick
		c.send(to, &CatalogueNews{Encoded: c.encoded})
	}
}

func (c *cataloguer) send(to quorum.ServerID, m *CatalogueNews) {
	if to == c.id {
		c.After(0, func() { c.receive(to, m) })
	} else {
		c.host.Send(to, Envelope{Body: m})
	}
}

func (c *cataloguer) receive(from quorum.ServerID, m *CatalogueNews) {
	if !c.adopt(m.Encoded) {
		return
	}
	reply := &CatalogueNews{Answer: m.Ask}
	if len(m.Encoded) > 0 && string(m.Encoded) != string(c.encoded) {
		reply.Encoded = c.encoded
	}
	if m.Pledge && (reply.Encoded != nil || c.node.leaving) {
		reply.Answer = 0
	} else if m.Pledge && !c.diskIsChecked() && plant.Bug != "a disk pledges before a majority has checked it" {
		reply.Answer = 0
		c.pledgeAfterDiskCheck(from, m)
	} else if m.Pledge {
		c.givePledge()
	}
	if reply.Answer != 0 || reply.Encoded != nil {
		if plant.Bug == "a space's founder answers before the sync" {
			c.send(from, reply)
		}
		c.AfterSync(func() { c.send(from, reply) })
	}
	if len(c.changes) > 0 {
		c.changes[0].count(from, m.Answer)
	}
	if ch := c.mender.change; ch != nil {
		ch.count(from, m.Answer)
	}
}

// diskIsChecked reports whether a majority of the object's shard has admitted this start.
func (c *cataloguer) diskIsChecked() bool {
	linked := quorum.Set(c.host.Linked())
	return c.shard().View().Current.Majority(func(id quorum.ServerID) bool { return id == c.id || linked.Has(id) })
}

// pledgeAfterDiskCheck holds a request until the links are open, or until its sender is due to repeat it.
func (c *cataloguer) pledgeAfterDiskCheck(from quorum.ServerID, m *CatalogueNews) {
	for id := range c.shard().View().Others(c.id) {
		c.host.Connect(id)
	}
	again, until := &CatalogueNews{Encoded: bytes.Clone(m.Encoded), Ask: m.Ask, Pledge: true}, c.Now()+timing.Resend
	var poll func()
	poll = func() {
		if c.diskIsChecked() {
			c.receive(from, again)
		} else if c.Now() < until {
			c.After(timing.FastPoll, poll)
		}
	}
	poll()
}

func (c *cataloguer) givePledge() {
	if c.pledgedAt = c.Now(); !c.pledgeIsOpen() {
		c.pledge = c.known.Version + 1
		c.save()
	}
}

// review does what rules 2 and 3 need at a tick, and reports whether either is waiting.
func (c *cataloguer) review() (busy bool) {
	c.mendIfDamaged()
	unchecked := c.node.diskCheck.awaitsCatalogue
	if unchecked && !c.lookups.reading {
		c.refresh(timing.Stall, func(bool) {})
	}
	patience := timing.Start
	if c.node.leaving {
		patience = timing.Stall
	}
	if c.pledgeIsOpen() && len(c.changes) == 0 && c.Now()-c.pledgedAt >= patience {
		c.closePledge()
	}
	return unchecked || c.pledgeIsOpen()
}

// shard is the one that holds the catalogue's object.
func (c *cataloguer) shard() *shard {
	id, _, _ := quorum.Locate(c.shards.spaces, register.CatalogueName)
	return c.shards.all[id]
}

// read adopts what the object has, and reports its version, which is zero if it is absent.
func (c *cataloguer) read(done func(version register.Tag, ok bool)) {
	c.node.router.own(c.shard(), Request{Op: Read, Name: register.CatalogueName}, func(r Reply) {
		if r.Version.Value.Deleted {
			r.Version = register.Version{}
		}
		ok := r.Status == register.OK && c.adoptValue(r.Version.Value.Data, r.Version.Tag)
		c.checked = c.checked || ok
		done(r.Version.Tag, ok)
	})
}
