package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/theseus-mem/theseus/internal/lab/testutil/bubble"
)

func TestSnapshotsShareOnlyACatchUpThatHasNotAsked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var c catchUps
		var rounds atomic.Int32
		var all sync.WaitGroup
		turn, answer := make(chan struct{}), make(chan struct{})
		snapshot := func(want byte) {
			all.Go(func() {
				var objects map[string]Object
				err := c.share(t.Context(), under("{p}/"), func(asking func(), hand func(map[string]Object)) error {
					round := rounds.Add(1)
					<-turn
					asking()
					<-answer
					hand(map[string]Object{"{p}/x": {Value: []byte{byte(round)}}})
					return nil
				}, func(own map[string]Object) { objects = own })
				if err != nil || objects["{p}/x"].Value[0] != want {
					t.Errorf("got %v, %v; want the result of round %d", objects, err, want)
				}
			})
			synctest.Wait()
		}
		snapshot(1)
		snapshot(1)
		close(turn)
		synctest.Wait()
		snapshot(2)
		close(answer)
		all.Wait()
	})
}

func TestACatchUpKeepsItsTurnUntilEverySharerHasItsCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var c catchUps
		var copies atomic.Int32
		var all sync.WaitGroup
		turn := make(chan struct{})
		impatient, giveUp := context.WithCancel(t.Context())
		for _, ctx := range []context.Context{t.Context(), t.Context(), impatient, t.Context()} {
			all.Go(func() {
				c.share(ctx, under("{p}/"), func(asking func(), hand func(map[string]Object)) error {
					<-turn
					asking()
					if hand(nil); copies.Load() != 3 {
						t.Errorf("the turn passes after %d copies", copies.Load())
					}
					return nil
				}, func(map[string]Object) { copies.Add(1) })
			})
			synctest.Wait()
		}
		giveUp()
		synctest.Wait()
		close(turn)
		all.Wait()
	})
}
