package server

import (
	"errors"
	"testing"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
)

// An earlier incident has left an object's first value under lost+found/. The object is then overwritten and deleted.
// The test asks only which value put-back would choose, if the write after that delete were unreadable.
func TestPutBackChoosesNoValueFromBeforeADelete(t *testing.T) {
	servers := startSettled(t, "a", "b", "c")
	s, ctx := servers[0], t.Context()
	do := func(req node.Request) (r node.Reply) {
		req.Timeout = api.DefaultTimeout
		frontendtest.Eventually(t, "an answer", func() bool {
			var err error
			r, err = s.askNode(ctx, func(done func(node.Reply)) { s.node.Do(req, done) })
			return err == nil && r.Status == register.OK
		})
		return r
	}
	write := func(v register.Value) register.Tag {
		return do(node.Request{Op: node.Write, Name: "x", Value: v}).Version.Tag
	}
	const shards = 16 // as startSettled makes
	shard := quorum.ShardOf("x", shards)
	var view quorum.View
	s.event(func() { view = s.node.Status().View(shard) })

	valueOf := func(text string) register.Value {
		return register.Value{Data: []byte(text), Sum: api.Checksum([]byte(text))}
	}
	old := valueOf("old")
	first := write(old)
	between := write(register.Value{Deleted: true})
	second := write(valueOf("newer"))
	peer, _ := servers[1].Status(ctx)
	from, err := quorum.ParseServerID(peer.Self.ID)
	if err != nil {
		t.Fatal(err)
	}
	plant := func(folder string, tag register.Tag, value register.Value) {
		saved := reconfig.LostAndFoundFolder + folder + reconfig.DisplacedName("x", tag, second) + ".1"
		for quorum.ShardOf(saved, shards) != shard {
			saved += "0"
		}
		configs := quorum.ConfigRange{From: view.Current.Number, To: view.Current.Number + 1}
		s.node.Receive(from, node.Envelope{Shard: shard, Epoch: view.Epoch(),
			Body: &register.Message{Kind: register.Store, Name: saved, Tag: tag, Value: value, ConfigRange: configs}})
	}
	choose := func(unreadable register.Tag) (value register.Value) {
		frontendtest.Eventually(t, "every member's answer", func() bool {
			var err error
			_, value, err = s.lastDisplaced(ctx, shard, view.Members(), "x", unreadable)
			return err == nil || errors.Is(err, api.ErrNotFound)
		})
		return value
	}
	frontendtest.Eventually(t, "the first value to be found saved", func() bool {
		return s.event(func() { plant("", first, old) }) && string(choose(second).Data) == "old"
	})

	afterDelete := write(register.Value{Deleted: true})
	afterDelete.Time++
	if value := choose(afterDelete); len(value.Data) > 0 {
		t.Errorf("%q would be put back, though it was overwritten and then deleted", value.Data)
	}
	frontendtest.Eventually(t, "another member's displaced delete to rule the first value out", func() bool {
		return s.event(func() { plant(reconfig.DeletedFolder, between, register.Value{}) }) && len(choose(second).Data) == 0
	})
}
