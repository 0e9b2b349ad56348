package client

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A follower's goroutine may start only after an earlier add of its chain has ended as unknown.
func TestALateFollowerSettlesNothingAndEndsInItsTurn(t *testing.T) {
	for _, rejection := range []error{ErrUnavailable, ErrDenied} { // with these a withdrawal fails, or is done with
		bubble.Test(t, func(t *testing.T) {
			c := &Client{session: &session{life: t.Context(), rejected: rejection}}
			c.turns.queues, c.turns.record = map[string]*queue{}, &c.record
			add := api.Request{Op: api.Add, Name: "score", Delta: 1}
			_, first := c.turns.join(t.Context(), add, new(ticket), nil)
			first.sent(new(pb.Retry), &conn{maxChain: 2})
			follower, _ := c.turns.join(t.Context(), add, new(ticket), nil)
			earlier := &pb.Request{Op: pb.Op_OP_UPDATE, Name: []byte(add.Name), Update: &pb.Update{Action: pb.Action_ACTION_ADD}}
			c.unsettledOf(earlier).remember(earlier, attempts{retry: new(pb.Retry)})

			running, ended := context.WithCancel(t.Context())
			go func() {
				defer ended()
				c.send(follower.flight.attach(t.Context()), add)
			}()
			if synctest.Wait(); running.Err() != nil {
				t.Error("the follower has ended before the add that has the turn")
			}
			if c.unsettledOf(earlier).byAge.Len() != 1 {
				t.Error("the follower has settled an unknown add without the turn")
			}
			c.turns.pass(add.Name, state{}, ErrUnknown, 0)
			<-running.Done()
		})
	}
}
