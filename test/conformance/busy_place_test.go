package conformance

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// TestBusyPlace has a headset read a hot score, move its avatar and create an object in every frame. So all that it
// hears of the place is liable to have been overtaken. It must still be given the place, and changes of the score.
func TestBusyPlace(t *testing.T) {
	t.Parallel()
	opts := options(3)
	opts.RTT = cluster.ThreeRegions
	c := clustertest.Start(t, opts)
	each(t, func(t *testing.T, l *language) {
		prefix := "{" + l.name + "}/"
		writer := must(client.Dial(t.Context(), c.Target(), client.WithRegion("b")))(t)
		defer writer.Close()
		headset := l.start(t).connect(l.target("http", c.Servers()...), "region=c")
		headset.do("put", "name="+prefix+"score", value("0"))

		playing, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		defer all.Wait()
		defer stop()
		all.Go(func() {
			for frame := 0; playing.Err() == nil; frame++ {
				all.Go(func() { writer.Add(playing, prefix+"score", 1) })
				headset.send("get", "name="+prefix+"score")
				headset.send("put", "name="+prefix+"avatar", value(fmt.Sprint(frame)))
				headset.send("put", fmt.Sprint("name=", prefix, "shots/", frame), value("1"))
				time.Sleep(16 * time.Millisecond)
			}
		})
		score := func(a answer, key string) int { // or -1
			var text []byte
			fmt.Sscanf(a.Get(key), "%x", &text)
			if n, err := strconv.Atoi(string(text)); err == nil {
				return n
			}
			return -1
		}
		place, last := headset.send("watch_place", "name="+prefix), 0
		for range 5 {
			read := score(headset.do("get", "name="+prefix+"score"), "value")
			if got := score(headset.do("get_place", "name="+prefix), "@"+prefix+"score"); got < read {
				t.Errorf("after a read of %d the place had %d", read, got)
			}
			for deadline := time.Now().Add(waitLimit); last <= read; {
				got := score(place.want("event"), "@"+prefix+"score")
				if got >= 0 && got < last || time.Now().After(deadline) {
					t.Fatalf("after %d the watch gave %d, and a read has given %d", last, got, read)
				}
				last = max(last, got)
			}
		}
	})
}
