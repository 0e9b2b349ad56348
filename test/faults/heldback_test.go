package faults

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/store"
)

const payer, payee = "a/{b}", "z/{b}"

func bankOfThree(t *testing.T) (d *disaster, survivor *cluster.Server, others []*cluster.Server, pay func()) {
	d = &disaster{testCluster: start(t, cluster.Options{Shards: 1})}
	d.createBank()
	survivor, others = d.Servers()[2], d.Servers()[:2]
	db := d.pinned(others[0]).Space("bank")
	return d, survivor, others, func() {
		_, err := db.Commit(bounded(t), client.Add(payer, -10), client.Add(payee, 10))
		must(t, err)
	}
}

// awaitCopies waits until every member has the latest version of an object in the bank.
func (d *disaster) awaitCopies(at *cluster.Server, name string) {
	t, db := d.testCluster.t, d.pinned(at).Space("bank")
	eventually(t, "every copy of "+name, func() error {
		in, err := db.Inspect(bounded(t), name)
		if err == nil && slices.ContainsFunc(in.Copies, func(c client.Copy) bool { return !c.Answered || c.Version != in.Copies[0].Version }) {
			err = fmt.Errorf("the copies are %+v", in.Copies)
		}
		return err
	})
}

func TestASurvivorThatWasDownGivesAWholePlaceAtOnce(t *testing.T) {
	t.Parallel()
	d, survivor, others, pay := bankOfThree(t)
	pay()
	d.awaitCopies(others[0], payee)
	survivor.Kill()
	pay()
	d.strike(others...)
	must(t, survivor.Start(bounded(t)))
	d.add("a")
	d.acceptOnceGone(survivor)
	gold, err := d.pinned(survivor).Space("bank").Snapshot(bounded(t), payer, payee)
	if must(t, err); amountOf(gold[payer]) != -10 || amountOf(gold[payee]) != 10 {
		t.Errorf("the place is recovered as %v", gold)
	}
}

// An older release would keep no mark true. It refuses any record that it doesn't know.
func TestADiskWithAMarkIsClosedToOlderReleases(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 1})
	s := c.Servers()[0]
	closed := func() bool {
		s.Kill()
		remains, err := store.OpenRemains(store.Options{Dir: s.DataDir})
		must(t, err)
		_, has := remains.Records()["places"]
		remains.Close()
		return has
	}
	if closed() {
		t.Error("a disk with no places is closed")
	}
	c.boot(s)
	must(t, c.WaitAllSettled(bounded(t)))
	c.createBank()
	c.Servers()[1].Kill()
	db := c.pinned(s).Space("bank")
	eventually(t, "a put", func() error { _, err := db.Put(t.Context(), payer, nil); return err })
	if !closed() {
		t.Error("a disk with places is open")
	}
}

// The survivor catches up in the order of the names, and has much to copy between the two accounts.
func TestATornPlaceIsHeldBackUntilAnOperatorReleasesIt(t *testing.T) {
	t.Parallel()
	d, survivor, others, pay := bankOfThree(t)
	pay()
	d.awaitCopies(others[0], payee)
	survivor.Kill()
	pay()
	db := d.pinned(others[0]).Space("bank")
	for i := range 64 {
		_, err := db.Put(bounded(t), fmt.Sprint("m/{b}/", i), make([]byte, 256<<10))
		must(t, err)
	}
	for _, s := range others {
		must(t, s.SetFaults(bounded(t), cluster.Faults{DelayMS: 400}))
	}
	must(t, survivor.Start(bounded(t)))
	d.awaitCopies(others[0], payer)
	d.strike(others...)

	var out string
	eventually(t, "recover to hold the shard back", func() error {
		var code int
		if out, code = theseus(t, "", "recover", "--addr", survivor.Address, "--accept-data-loss", strings.Join(d.lost, ",")); code != 8 {
			return errors.New(out)
		}
		return nil
	})
	status, _ := theseus(t, "", "status", "--addr", survivor.Address)
	release := regexp.MustCompile(`recover --accept-data-loss .+ --accept-partial-transactions`)
	if !strings.Contains(out, `shard 1 of the space bank, "{b}"`) || !release.MatchString(out) || !release.MatchString(status) {
		t.Fatalf("recover says:\n%s\nand status says:\n%s", out, status)
	}
	db = d.pinned(survivor).Space("bank")
	if _, err := db.Get(t.Context(), payer); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "held it back") {
		t.Fatalf("a read of the place ends with %v", err)
	}
	out, code := theseus(t, "", append(strings.Fields(release.FindString(out)), "--addr", survivor.Address)...)
	if code != 0 || !strings.Contains(out, `"{b}"`) {
		t.Fatalf("the release exits with %d: %s", code, out)
	}
	gold, err := db.Snapshot(bounded(t), payer, payee)
	if must(t, err); amountOf(gold[payer]) != -20 || amountOf(gold[payee]) != 10 {
		t.Errorf("the survivor had half of the second payment, and the place is released as %v", gold)
	}
}
