package client

import (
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
				objects, err := c.share(t.Context(), under("{p}/"), func(asking func()) (map[string]Object, error) {
					round := rounds.Add(1)
					<-turn
					asking()
					<-answer
					return map[string]Object{"{p}/x": {Value: []byte{byte(round)}}}, nil
				})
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
