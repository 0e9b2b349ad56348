package faults

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

const payer, payee, third = "a/{b}", "z/{b}", "m/{b}"

func bankOfThree(t *testing.T) (d *disaster, survivor *cluster.Server, others []*cluster.Server, pay func()) {
	d = &disaster{testCluster: start(t, cluster.Options{Shards: 1})}
	d.createBank()
	survivor, others = d.Servers()[2], d.Servers()[:2]
	d.awaitAccount(survivor, payer) // or it could miss the first commit, and be killed with that gap
	d.awaitAccount(others[0], payer)
	db := d.pinned(others[0]).Space("bank")
	return d, survivor, others, func() {
		_, err := db.Commit(bounded(t), client.Add(payer, -10), client.Add(payee, 10))
		must(t, err)
	}
}

// awaitAccount waits until every member has the latest version of an object in the bank.
func (d *disaster) awaitAccount(at *cluster.Server, name string) {
	t, db := d.testCluster.t, d.pinned(at).Space("bank")
	eventually(t, "every copy of "+name, func() error {
		in, err := db.Inspect(bounded(t), name)
		if err == nil && slices.ContainsFunc(in.Copies, func(c client.Copy) bool { return !c.Answered || c.Version != in.Copies[0].Version }) {
			err = fmt.Errorf("the copies are %+v", in.Copies)
		}
		return err
	})
}

// syncAllBut makes a write that needs every other member. So those have synced all that an inspection has shown them to have.
func (c testCluster) syncAllBut(minority ...*cluster.Server) {
	for _, s := range minority {
		s.Pause()
		defer s.Resume()
	}
	db := c.pinned(slices.DeleteFunc(c.Running(), func(s *cluster.Server) bool { return slices.Contains(minority, s) })[0])
	eventually(c.t, "a write", func() error {
		_, err := db.Put(c.t.Context(), "synced", nil)
		return err
	})
}

// A server that a recovery gave up comes back while a rebooted member waits, so it can't yet save what only it has.
func TestForgetBringsBackNothingThatARecoveryGaveUp(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	const counter = "counter"
	d, survivor, others, pay := bankOfThree(t)
	set := func(to string) {
		_, err := d.pinned(others[0]).Put(bounded(t), counter, []byte(to))
		must(t, err)
	}
	set("1")
	pay()
	d.awaitAccount(others[0], payee)
	d.syncAllBut(others[1])
	survivor.Kill()
	set("100")
	pay()
	d.strike(others...)
	must(t, survivor.Start(bounded(t)))
	stays, destroyed := d.add("a"), d.add("b")
	d.acceptOnceGone(survivor)
	must(t, d.WaitSettled(bounded(t)))

	survivor.Kill()
	db := d.pinned(stays)
	d.move(stays, third, 1)
	count, err := db.Add(bounded(t), counter, 1)
	must(t, err)
	id := destroyed.ID()
	destroyed.Kill()
	must(t, survivor.LoseMemory())
	must(t, survivor.Start(bounded(t)))
	must(t, others[0].Start(bounded(t)))
	eventually(t, "the old server to join", func() error { return others[0].Joined(bounded(t)) })
	eventually(t, "forget to end the wait", func() error {
		if out, code := theseus(t, "", "forget", "--addr", stays.Address, id); code != 0 {
			return errors.New(out)
		}
		_, err := db.Get(t.Context(), counter)
		return err
	})

	if books := d.awaitBooks(survivor); books != [3]int64{-11, 10, 1} {
		t.Errorf("the accounts have %v", books)
	}
	now, err := d.pinned(survivor).Get(bounded(t), counter)
	if must(t, err); amountOf(now) != count {
		t.Errorf("an add made the counter %d, and it is now %d", count, amountOf(now))
	}
}

// The same server comes back when the shard has lost its majority again. The survivor is whole, and must stay so.
func TestASecondRecoveryMixesInNothingThatTheFirstGaveUp(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	d, survivor, others, pay := bankOfThree(t)
	pay()
	d.awaitAccount(others[0], payee)
	d.syncAllBut(others[1])
	survivor.Kill()
	for range 10 {
		pay()
	}
	d.strike(others...)
	must(t, survivor.Start(bounded(t)))
	successors := []*cluster.Server{d.add("a"), d.add("b")}
	d.acceptOnceGone(survivor)
	must(t, d.WaitSettled(bounded(t)))

	d.lost = nil
	d.strike(successors...)
	must(t, others[0].Start(bounded(t)))
	eventually(t, "the old server to join", func() error { return others[0].Joined(bounded(t)) })
	d.acceptOnceGone(survivor)
	if books := d.awaitBooks(survivor); books != [3]int64{-10, 10, 0} {
		t.Errorf("the accounts have %v", books)
	}
}

// Of five copies, only two that are given up and a disk that then goes back had the second payment.
func TestAServerThatWasGivenUpBringsNoPartOfATransactionBack(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	d := &disaster{testCluster: start(t, cluster.Options{Shards: 1, Servers: 5, Replicas: 5})}
	must(t, d.WaitAllSettled(bounded(t)))
	d.createBank()
	behind, old, lost := d.Servers()[:2], d.Servers()[2], d.Servers()[3:]
	d.move(old, payee, 10)
	d.awaitAccount(old, payee)
	d.syncAllBut(lost...)
	for _, s := range behind {
		s.Kill()
	}
	old.Kill()
	must(t, old.Snapshot())
	must(t, old.Start(bounded(t)))
	d.awaitBooks(old)
	d.move(old, payee, 10)
	d.strike(lost...)
	old.Kill()
	must(t, errors.Join(old.Rollback(), old.LoseMemory()))
	for _, s := range d.Servers()[:3] {
		must(t, s.Start(bounded(t)))
	}
	d.acceptOnceGone(behind[0])
	d.awaitBooks(behind[0])
	d.move(behind[0], third, 1)
	for _, s := range lost {
		must(t, s.Start(bounded(t)))
	}
	must(t, d.WaitSettled(bounded(t)))
	for _, s := range d.Servers() {
		if books := d.awaitBooks(s); books != [3]int64{-11, 10, 1} {
			t.Errorf("the accounts have %v", books)
		}
	}
}

func (d *disaster) move(at *cluster.Server, to string, amount int64) {
	t := d.testCluster.t
	_, err := d.pinned(at).Space("bank").Commit(bounded(t), client.Add(payer, -amount), client.Add(to, amount))
	must(t, err)
}

func (d *disaster) awaitBooks(at *cluster.Server) (books [3]int64) {
	t := d.testCluster.t
	eventually(t, "the server to join", func() error { return at.Joined(bounded(t)) })
	db := d.pinned(at).Space("bank")
	eventually(t, "the accounts", func() error {
		gold, err := db.Snapshot(t.Context(), payer, payee, third)
		books = [3]int64{amountOf(gold[payer]), amountOf(gold[payee]), amountOf(gold[third])}
		return err
	})
	return books
}
