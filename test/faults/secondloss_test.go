package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// A recovery leaves a server out. It returns when the shard has lost its majority again, so it can't save
// its values as a client. Its copy is merged with the last member's instead, and they must be saved all the same.
func TestWhatARecoveryLeftOutOutlastsASecondLoss(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	for _, drained := range []string{"neither", "the member", "the returner"} {
		t.Run(drained+" is drained", func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Shards: 1})
			returner, dead, member := c.Servers()[0], c.Servers()[1], c.Servers()[2]
			lost, db := []string{returner.ID(), dead.ID()}, c.pinned(returner)
			add := func(delta int64) {
				_, err := db.Add(bounded(t), "counter", delta)
				must(t, err)
			}
			add(5)
			c.awaitEqualCopies([]string{"counter"})
			c.killOnceSynced(member)
			add(995)
			_, err := db.Put(bounded(t), "precious", []byte("left out"))
			must(t, err)
			returner.Kill()
			must(t, dead.Remove())
			c.boot(member)
			next := []*cluster.Server{c.add("a"), c.add("b")}
			c.acceptLossOf(member, lost...)
			c.settle()

			db = c.pinned(member)
			add(1)
			eventually(t, "a round of tombstone GC", func() (err error) {
				for raise := (client.Raise{Floor: db.Clock(), Left: 1}); raise.Left > 0 && err == nil; time.Sleep(100 * time.Millisecond) {
					raise, err = db.RaiseVersions(bounded(t), raise) // which collects
				}
				return err
			})
			_, err = db.Put(bounded(t), "later", nil) // so that the collection is on disk
			must(t, err)
			lost = []string{next[0].ID(), next[1].ID()}
			must(t, errors.Join(next[0].Remove(), next[1].Remove()))
			c.boot(returner)
			eventually(t, "the returner to hear of the recovery", func() error {
				in, err := c.pinned(returner).Inspect(bounded(t), "counter")
				if err == nil && !slices.Contains(in.Current, lost[0]) {
					return fmt.Errorf("its members are %v", in.Current)
				}
				return err
			})
			if leaver := map[string]*cluster.Server{"the member": member, "the returner": returner}[drained]; leaver != nil {
				if leaver == member {
					lost = append(lost, member.ID())
				}
				leaver.Signal(syscall.SIGTERM)
				eventually(t, "the handoff", func() error {
					if status, _ := leaver.Status(t.Context()); status.Self.HandedOn == 0 && leaver.Running() {
						return errors.New("it is under way")
					}
					return nil
				})
				must(t, leaver.Remove())
			}
			at := c.add("b")
			c.add("a")
			c.add("c")
			c.acceptLossOf(at, lost...)
			var saved []string
			for _, o := range c.savedOnceAlone(c.pinned(at), 1) {
				saved = append(saved, string(o.Value))
			}
			if slices.Sort(saved); strings.Join(slices.Compact(saved), ", ") != "1000, left out" {
				t.Errorf("the values under lost+found/ are %q", saved)
			}
		})
	}
}
