package faults

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/store"
)

// A recovery gives up a put, and a client then adds to the older value, so the add has the lower tag. The put
// is back when the shard has lost its majority again, and is no longer in a former member's copy.
func TestASecondRecoveryUndoesNoUpdateWithAGivenUpPut(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	for name, scene := range map[string]struct {
		setAside bool
		drains   []string
	}{
		"a set-aside disk":                   {true, nil},
		"an orphan":                          {false, []string{"returner"}},
		"an orphan that takes in a member":   {false, []string{"returner", "member"}},
		"an orphan that began as a member's": {false, []string{"member", "returner"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Shards: 1})
			returner, dead, member := c.Servers()[0], c.Servers()[1], c.Servers()[2]
			lost := []string{returner.ID(), dead.ID()}
			set := func(to string) {
				_, err := c.pinned(returner).Put(bounded(t), "counter", []byte(to))
				must(t, err)
			}
			set("1")
			c.awaitEqualCopies([]string{"counter"})
			c.syncAllBut(dead)
			member.Kill()
			set("100")
			returner.Kill()
			must(t, dead.Remove())
			c.boot(member)
			next := []*cluster.Server{c.add("a"), c.add("b")}
			c.acceptLossOf(member, lost...)
			c.settle()
			count, err := c.pinned(member).Add(bounded(t), "counter", 1)
			must(t, err)
			c.awaitEqualCopies([]string{"counter"})

			lost = []string{next[0].ID(), next[1].ID()}
			next[0].Kill()
			next[1].Kill()
			must(t, errors.Join(next[0].Remove(), next[1].Remove()))
			if scene.setAside {
				must(t, store.SetAside(store.Options{Dir: returner.DataDir}))
			}
			c.boot(returner)
			keeper := c.add("a")
			c.awaitMember(returner, "counter", lost[0])
			c.awaitMember(keeper, "counter", lost[0])
			for _, who := range scene.drains {
				leaver := returner
				if who == "member" {
					leaver, lost = member, append(lost, member.ID())
					if returner.Running() { // so that the keeper gets the copy
						returner.Kill()
					}
				} else if !returner.Running() {
					c.boot(returner)
					c.awaitMember(returner, "counter", lost[0])
				}
				c.removeOnceHandedOn(leaver)
			}
			keeper.Kill() // what an orphan knows of its sources must be on its disk
			c.boot(keeper)
			c.add("b")
			c.add("c")
			c.acceptLossOf(keeper, lost...)

			db := c.pinned(keeper)
			eventually(t, "the shard to serve", func() error {
				_, err := db.Get(t.Context(), "counter")
				return err
			})
			now, err := db.Get(bounded(t), "counter")
			if must(t, err); amountOf(now) != count {
				t.Fatalf("an add made the counter %d, and it is now %d", count, amountOf(now))
			}
			awaitSavedAmount(t, db, 100) // savedOnceAlone doesn't wait for a set-aside disk
			var saved []string
			for _, o := range c.savedOnceAlone(db, 1) {
				saved = append(saved, string(o.Value))
			}
			if !slices.Equal(slices.Compact(saved), []string{"100"}) {
				t.Errorf("the values under lost+found/ are %q", saved)
			}
		})
	}
}

func (c *testCluster) awaitMember(at *cluster.Server, name, member string) {
	eventually(c.t, "the server to join", func() error { return at.Joined(bounded(c.t)) })
	eventually(c.t, "the server to hear of the recovery", func() error {
		in, err := c.pinned(at).Inspect(bounded(c.t), name)
		if err == nil && !slices.Contains(in.Current, member) {
			return fmt.Errorf("its members are %v", in.Current)
		}
		return err
	})
}

func (c *testCluster) removeOnceHandedOn(leaver *cluster.Server) {
	leaver.Signal(syscall.SIGTERM)
	eventually(c.t, "the handoff", func() error {
		if status, _ := leaver.Status(c.t.Context()); status.Self.HandedOn == 0 && leaver.Running() {
			return errors.New("it is under way")
		}
		return nil
	})
	must(c.t, leaver.Remove())
}

// The copy that was given up and a later member's are drained into one orphan, whose fence then makes it look new.
func TestForgetTakesNothingThatWasGivenUpFromAnOrphan(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	for _, first := range []string{"the returner", "the member"} {
		t.Run(first+" drains first", func(t *testing.T) {
			t.Parallel()
			const counter = "counter"
			d, member, others, pay := bankOfThree(t)
			returner := others[0]
			set := func(to string) {
				_, err := d.pinned(returner).Put(bounded(t), counter, []byte(to))
				must(t, err)
			}
			set("1")
			pay()
			d.awaitAccount(returner, payee)
			d.syncAllBut(others[1])
			member.Kill()
			set("100")
			pay()
			d.strike(others...)
			d.boot(member)
			stays, reboots := d.add("a"), d.add("b")
			d.acceptOnceGone(member)
			d.settle()
			db := d.pinned(member)
			count, err := db.Add(bounded(t), counter, 1)
			must(t, err)
			for _, space := range []string{"", "bank"} {
				collectTombstones(t, db, space)
			}
			_, err = db.Put(bounded(t), "later", nil) // so that the collection is on disk
			must(t, err)

			id, staysID := member.ID(), stays.ID()
			stays.Kill()
			reboots.Kill()
			d.awaitMember(d.add("c"), counter, staysID)
			if first == "the member" {
				d.removeOnceHandedOn(member)
			}
			d.boot(returner)
			d.awaitMember(returner, counter, staysID)
			d.removeOnceHandedOn(returner)
			if first != "the member" {
				d.removeOnceHandedOn(member)
			}
			must(t, reboots.LoseMemory())
			must(t, errors.Join(reboots.Start(bounded(t)), stays.Start(bounded(t))))
			eventually(t, "the server to join", func() error { return stays.Joined(bounded(t)) })
			db = d.pinned(stays)
			eventually(t, "forget to end the wait", func() error {
				if out, code := theseus(t, "", "forget", "--addr", stays.Address, id); code != 0 {
					return errors.New(out)
				}
				_, err := db.Get(t.Context(), counter)
				return err
			})

			if books := d.awaitBooks(stays); books != [3]int64{-10, 10, 0} {
				t.Errorf("the accounts have %v", books)
			}
			now, err := db.Get(bounded(t), counter)
			if must(t, err); amountOf(now) != count {
				t.Fatalf("an add made the counter %d, and it is now %d", count, amountOf(now))
			}
			awaitSavedAmount(t, db, 100)
			awaitSavedAmount(t, db.Space("bank"), 20)
		})
	}
}

func collectTombstones(t *testing.T, db *client.Client, space string) {
	eventually(t, "a round of tombstone GC", func() (err error) {
		for raise := (client.Raise{Space: space, Floor: db.Clock(), Left: 1}); raise.Left > 0 && err == nil; time.Sleep(100 * time.Millisecond) {
			raise, err = db.RaiseVersions(bounded(t), raise) // which collects
		}
		return err
	})
}

func awaitSavedAmount(t *testing.T, db *client.Client, amount int64) {
	eventually(t, fmt.Sprint("a saved value of ", amount), func() error {
		for name, err := range db.List(t.Context(), "lost+found/") {
			if err != nil {
				return err
			}
			if o, err := db.Get(t.Context(), name); err != nil || amountOf(o) == amount {
				return err
			}
		}
		return errors.New("there is none")
	})
}
