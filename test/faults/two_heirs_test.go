package faults

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// Two of five members survive. One has missed an acknowledged write, and the other's copy of it is damaged.
func TestARecoveryWithTwoHeirsServesNoOlderValue(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Servers: 5, Replicas: 5, Shards: 1})
	all, value := c.Servers(), incompressible()
	worn, stale, db := all[0], all[1], c.pinned(all[0])
	_, err := db.Put(bounded(t), "k", []byte("older"))
	must(t, err)
	c.awaitEqualCopies([]string{"k"})
	c.killOnceSynced(stale)
	_, err = db.Put(bounded(t), "k", value)
	must(t, err)
	eventually(t, "the write to reach the survivor", func() error {
		if c.metric(worn, "theseus_live_bytes") < float64(len(value)) {
			return errors.New("it has the older value")
		}
		return nil
	})
	var lost []string
	for _, s := range all[2:] {
		lost = append(lost, s.ID())
		s.Kill()
	}
	worn.Kill()
	c.spoilValues(worn, value)
	c.boot(worn, stale)
	eventually(t, "the recovery", func() error {
		if out, code := theseus(t, "", "recover", "--accept-data-loss", strings.Join(lost, ","), "--addr", stale.Address); code != 0 {
			return errors.New(out)
		}
		return nil
	})

	db = c.pinned(stale)
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); { // a retraction takes half of that
		if o, err := db.Get(t.Context(), "k"); err == nil {
			t.Fatalf("a read gives %q", o.Value)
		}
	}
	eventually(t, "the object to be overwritten", func() error {
		_, err := db.Put(t.Context(), "k", []byte("newer"))
		return err
	})
}
