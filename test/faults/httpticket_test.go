package faults

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
)

// The late copy is given the date of a new write, as it has once the clock has gone back. Only the rest of its ticket is old.
func TestAnHTTPWriteFromBeforeARecoveryIsRefusedByItsTicket(t *testing.T) {
	if !*full {
		t.Skip("needs -full")
	}
	t.Parallel()
	c := start(t, cluster.Options{Servers: 3, Shards: 4})
	survivor, lost := c.Servers()[0], c.Servers()[1:]
	post := func(query string) (status int, location string) {
		req, err := http.NewRequestWithContext(bounded(t), "POST", "http://"+survivor.HTTP+"/v1/objects/count?"+query, nil)
		must(t, err)
		req.Header.Set("Origin", "http://localhost")
		res, err := http.DefaultTransport.RoundTrip(req)
		must(t, err)
		defer res.Body.Close()
		io.Copy(io.Discard, res.Body)
		return res.StatusCode, res.Header.Get("Location")
	}
	newTicket := func() (ticket []byte) {
		eventually(t, "a redirect", func() (err error) {
			status, location := post("add=0")
			_, text, found := strings.Cut(location, "ticket=")
			if !found {
				return fmt.Errorf("the status is %d", status)
			}
			ticket, err = base64.RawURLEncoding.DecodeString(text)
			return err
		})
		return ticket
	}
	add := func(delta int, ticket []byte) error {
		if status, _ := post(fmt.Sprintf("add=%d&ticket=%s", delta, base64.RawURLEncoding.EncodeToString(ticket))); status != http.StatusOK {
			return fmt.Errorf("the status is %d", status)
		}
		return nil
	}
	old := newTicket()
	eventually(t, "the first copy", func() error { return add(10, old) })
	c.awaitEqualCopies([]string{"count"})

	for _, s := range lost {
		s.Kill()
	}
	c.recoverWithout(lost, survivor)
	eventually(t, "new writes with an id to work", func() error { return add(0, newTicket()) })

	const dateBytes = 8
	copy(old[:dateBytes], newTicket())
	if err := add(10, old); err == nil || !strings.HasSuffix(err.Error(), "504") {
		t.Errorf("the late copy's outcome is not unknown: %v", err)
	}
	if o, err := c.pinned(survivor).Get(bounded(t), "count"); err != nil || string(o.Value) != "10" {
		t.Errorf("the count is %q: %v", o.Value, err)
	}
}
