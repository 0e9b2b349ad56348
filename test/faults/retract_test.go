package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// incompressible is a value that can be found among a disk's bytes.
func incompressible() []byte {
	value := make([]byte, 8<<10)
	rand.Read(value)
	return value
}

// spoilValues restarts a stopped server so that it makes a checkpoint, stops it
// again, and flips a bit in each of the values.
func (c testCluster) spoilValues(s *cluster.Server, values ...[]byte) {
	c.t.Helper()
	c.boot(s)
	s.Kill()
	flipped := 0
	must(c.t, damage(func(b []byte) []byte {
		for _, value := range values {
			if at := bytes.Index(b, value); at >= 0 {
				b[at+len(value)/2] ^= 1
				flipped++
			}
		}
		return b
	}, segments)(s))
	if flipped < len(values) {
		c.t.Fatalf("%s has %d of the %d values in its log", s.Name, flipped, len(values))
	}
}

// putOnOne leaves puts on the acceptor's disk alone, and both servers stopped. The writer offers
// them to the acceptor, whose answers are held back. It reports false if it came too late for that.
func (c testCluster) putOnOne(writer, acceptor *cluster.Server, puts map[string][]byte) bool {
	db, want := c.pinned(writer), c.metric(acceptor, "theseus_live_bytes")
	defer db.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	must(c.t, cluster.Slow(ctx, time.Minute, acceptor))
	for name, value := range puts {
		want += float64(len(value))
		go db.Put(ctx, name, value) // it can't succeed
	}
	for c.metric(acceptor, "theseus_live_bytes") < want-100 { // less what they overwrite
		if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
			return false
		}
	}
	writer.Kill()
	acceptor.Kill()
	return true
}

// Two writes reach one disk and are never acknowledged. Their values are then damaged, so no
// copy has them. Both objects must become readable as they were, with no help from a client.
func TestADamagedWriteThatNobodyElseHadIsRetracted(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, RTT: farObserver})
	acceptor, far, writer := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	id, puts := acceptor.ID(), map[string][]byte{"old": incompressible(), "new": incompressible()}
	_, err := c.pinned(writer).Put(bounded(t), "old", []byte("acknowledged"))
	must(t, err)
	c.awaitEqualCopies([]string{"old"})
	c.killOnceSynced(far)
	for tries := 1; !c.putOnOne(writer, acceptor, puts); tries++ {
		if tries == 5 {
			t.Fatal("the writer never made its offers")
		}
		acceptor.Kill() // which loses what it has held back
		c.boot(acceptor)
		puts = map[string][]byte{"old": incompressible(), "new": incompressible()}
		_, err := c.pinned(writer).Put(bounded(t), "old", []byte("acknowledged"))
		must(t, errors.Join(err, c.pinned(writer).Delete(bounded(t), "new")))
	}
	c.spoilValues(acceptor, puts["old"], puts["new"])

	// The other two can't reach each other, so every quorum includes the damaged copy.
	c.boot(far, writer)
	eventually(t, "the two to check each other's disks", func() error { return errors.Join(far.Ready(t.Context()), writer.Ready(t.Context())) })
	must(t, far.SetFaults(t.Context(), cluster.Faults{Isolated: true, Except: []string{id}}))
	c.boot(acceptor)
	check := func(s *cluster.Server) {
		db := c.pinned(s)
		eventually(t, "the objects to be readable", func() error {
			old, err := db.Get(t.Context(), "old")
			if err != nil {
				return err
			}
			if _, err = db.Get(t.Context(), "new"); !errors.Is(err, client.ErrNotFound) || string(old.Value) != "acknowledged" {
				return fmt.Errorf("the old object has %d bytes, and the new one gives %v", len(old.Value), err)
			}
			return nil
		})
	}
	for _, s := range c.Servers() {
		check(s)
	}
	if left := c.metric(acceptor, "theseus_damaged_values"); left > 0 || acceptor.ID() != id {
		t.Fatalf("%v values are damaged, or the disk was set aside\n%s", left, acceptor.LogTail())
	}

	acceptor.Kill()
	c.boot(acceptor)
	writer.Kill()
	check(acceptor)
	if met := c.metric(acceptor, "theseus_damaged_reads_total"); met > 0 {
		t.Errorf("after a restart, %v reads met a damaged value", met)
	}
}

// An acknowledged value is on two servers. One can't read it, and the other is down for so long
// that it is replaced. The shard must get its third copy, and the value when that server returns.
func TestAnUnreadableValueHoldsUpNoHandover(t *testing.T) {
	if !*full {
		t.Skip("needs -full, as a handover waits 30 s for the value; the simulator has this case too")
	}
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, RTT: nearRegions})
	damaged, holder, laggard := c.Servers()[0], c.Servers()[1], c.Servers()[2]
	db, value := c.pinned(damaged), incompressible()
	for _, name := range []string{"{a}lost", "{a}sound"} {
		_, err := db.Put(bounded(t), name, []byte("older"))
		must(t, err)
	}
	c.awaitEqualCopies([]string{"{a}lost"})
	c.killOnceSynced(laggard)
	_, err := db.Put(bounded(t), "{a}lost", value)
	must(t, err)
	holder.Kill()
	damaged.Kill()
	c.spoilValues(damaged, value)
	c.boot(damaged, laggard)
	newcomer := c.add(holder.Region)
	c.settle()

	db = c.pinned(newcomer)
	damaged.Kill()
	_, err = db.Get(bounded(t), "{a}sound")
	must(t, err)
	if o, err := db.Get(t.Context(), "{a}lost"); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("the unreadable object gives %q and %v", o.Value, err)
	}

	c.boot(holder)
	eventually(t, "the value to be handed back", func() error {
		o, err := db.Get(t.Context(), "{a}lost")
		if err == nil && !bytes.Equal(o.Value, value) {
			t.Fatalf("the object has a wrong value, of %d bytes", len(o.Value))
		}
		return err
	})
}
