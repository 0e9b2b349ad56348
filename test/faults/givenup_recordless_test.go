package faults

import (
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/store"
)

// secondLoss is a cluster in which a recovery has given up a put of 100 and ten payments, all of which the returner still has.
type secondLoss struct {
	*disaster
	member, returner *cluster.Server
	next             []*cluster.Server // the other members since
}

func afterAFirstRecovery(t *testing.T) secondLoss {
	d, member, others, pay := bankOfThree(t)
	set := func(to string) {
		_, err := d.pinned(others[0]).Put(bounded(t), "counter", []byte(to))
		must(t, err)
	}
	set("1")
	pay()
	d.awaitEqualCopies([]string{"counter"})
	d.awaitAccount(others[0], payee)
	d.syncAllBut(others[1])
	member.Kill()
	set("100")
	for range 10 {
		pay()
	}
	d.strike(others...)
	d.boot(member)
	next := []*cluster.Server{d.add("a"), d.add("b")}
	d.acceptOnceGone(member)
	d.settle()
	d.lost = nil
	return secondLoss{d, member, others[0], next}
}

// comeback is a way in which the returner's copy reaches the second recovery.
type comeback struct{ setAside, drains bool }

var comebacks = map[string]comeback{"amnesia": {}, "a set-aside disk": {setAside: true}, "an orphan": {drains: true}}

// bringBack starts the returner beside the lost shards, with their records damaged.
func (d secondLoss) bringBack(t *testing.T, how comeback) {
	forget(t, d.returner, store.ShardRecord(0), store.ShardRecord(1))
	if how.setAside {
		must(t, store.SetAside(store.Options{Dir: d.returner.DataDir}))
	}
	d.boot(d.returner)
	d.awaitMember(d.returner, "counter", d.lost[0])
	if how.drains {
		d.addKeeper()
		d.removeOnceHandedOn(d.returner)
	}
}

func (d secondLoss) addKeeper() *cluster.Server {
	keeper := d.add("a")
	d.awaitMember(keeper, "counter", d.lost[0])
	return keeper
}

func TestACopyWithNoRecordUndoesNoUpdate(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	scene := func(name string, bringBack func(*testing.T, secondLoss) (survivor *cluster.Server)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := afterAFirstRecovery(t)
			count, err := d.pinned(d.member).Add(bounded(t), "counter", 1)
			must(t, err)
			d.awaitEqualCopies([]string{"counter"})
			d.strike(d.next...)
			survivor := bringBack(t, d)
			d.add("b")
			d.acceptLossOf(survivor, d.lost...)
			db := d.pinned(survivor)
			now, err := db.Get(bounded(t), "counter")
			if must(t, err); amountOf(now) != count {
				t.Fatalf("an add made the counter %d, and it is now %d", count, amountOf(now))
			}
			awaitSavedAmount(t, db, 100)
		})
	}
	for name, how := range comebacks {
		scene(name, func(t *testing.T, d secondLoss) *cluster.Server {
			d.bringBack(t, how)
			return d.member
		})
	}
	scene("an orphan that takes in the last member", func(t *testing.T, d secondLoss) *cluster.Server {
		d.bringBack(t, comeback{})
		keeper := d.addKeeper()
		d.lost = append(d.lost, d.member.ID())
		d.removeOnceHandedOn(d.returner)
		d.removeOnceHandedOn(d.member)
		return keeper
	})
}

// The member has missed the last transaction. The second recovery keeps that only if another member has handed its copy on.
func TestPlacesAreWholeWhenServersReturnAfterASecondRecovery(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	scene := func(name string, collects bool, want [3]int64, loseMajority func(*testing.T, secondLoss) (returning []*cluster.Server)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := afterAFirstRecovery(t)
			if db := d.pinned(d.member); collects { // the fence makes an orphan look new
				collectTombstones(t, db, "bank")
				_, err := db.Put(bounded(t), "later", nil) // so that the collection is on disk
				must(t, err)
			}
			d.member.Kill()
			d.move(d.next[0], third, 1)
			returning := loseMajority(t, d)
			d.acceptLossOf(d.member, d.lost...)
			running := []*cluster.Server{d.member}
			for _, s := range returning {
				d.boot(s)
				running = append(running, s)
				for _, at := range running {
					if books := d.awaitBooks(at); books != want {
						t.Fatalf("the accounts have %v, not %v", books, want)
					}
				}
			}
			d.move(d.member, payee, 1)
			if books := d.awaitBooks(d.member); books != [3]int64{want[0] - 1, want[1] + 1, want[2]} {
				t.Fatalf("the accounts had %v, and have %v after a payment of 1", want, books)
			}
			awaitSavedAmount(t, d.pinned(d.member).Space("bank"), 110)
		})
	}
	for name, how := range comebacks {
		scene(name, false, [3]int64{-10, 10, 0}, func(t *testing.T, d secondLoss) []*cluster.Server {
			d.strike(d.next...)
			d.boot(d.member)
			d.bringBack(t, how)
			return d.next
		})
	}
	mix := func(_ *testing.T, d secondLoss) []*cluster.Server {
		d.strike(d.next[0])
		d.lost = append(d.lost, d.next[1].ID())
		d.addKeeper()
		d.boot(d.returner)
		d.awaitMember(d.returner, "counter", d.lost[0])
		d.removeOnceHandedOn(d.returner)
		d.removeOnceHandedOn(d.next[1])
		d.boot(d.member)
		return d.next[:1]
	}
	scene("an orphan of two sound disks", false, [3]int64{-11, 10, 1}, mix)
	scene("the same with a fence", true, [3]int64{-11, 10, 1}, mix)
}
