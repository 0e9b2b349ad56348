package faults

import (
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/store"
)

// The last copy of a lease is damaged, so a rescue takes its tag alone. The lease must still end.
func TestALeaseWhoseLastCopyIsDamagedExpires(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"a handoff", "a set-aside disk"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			c := start(t, cluster.Options{Shards: 1})
			old, value := c.Servers(), incompressible()
			survivor := old[0]
			_, err := c.pinned(survivor).Put(bounded(t), "lease", value, client.TTL(5*time.Second))
			must(t, err)
			c.awaitEqualCopies([]string{"lease"})
			c.killOnceSynced(survivor)
			must(t, errors.Join(old[1].Remove(), old[2].Remove()))
			c.spoilValues(survivor, value)
			if from == "a set-aside disk" {
				must(t, store.SetAside(store.Options{Dir: survivor.DataDir}))
			}
			c.boot(survivor)
			c.add("b")
			other := c.add("c")
			if from == "a handoff" {
				eventually(t, "the drain to begin", func() error { return c.pinned(survivor).Drain(bounded(t), survivor.ID()) })
				eventually(t, "the handoff", func() error {
					status, err := survivor.Status(t.Context())
					if err == nil && status.Self.HandedOn == 0 {
						return errors.New("it is under way")
					}
					return err
				})
				survivor.Kill()
			}
			eventually(t, "a recovery", func() error {
				out, _ := theseus(t, "", "recover", "--addr", other.Address)
				ids := regexp.MustCompile(`theseus recover --accept-data-loss (\S+)`).FindStringSubmatch(out)
				if ids == nil {
					return errors.New(out)
				}
				if out, code := theseus(t, "", "recover", "--accept-data-loss", ids[1], "--addr", other.Address); code != 0 {
					return errors.New(out)
				}
				return nil
			})
			db := c.pinned(other)
			eventually(t, "the lease to end", func() error {
				if _, err := db.Get(t.Context(), "lease"); !errors.Is(err, client.ErrNotFound) {
					return fmt.Errorf("a read gives %v", err)
				}
				return nil
			})
		})
	}
}
