package conformance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/lab/testutil/openbug"
)

// Fewer reads pile up behind a frozen server than a connection may have under way, but they are over another limit of the next server.
func TestABacklogKeepsToTheNextServersBytesAndRate(t *testing.T) {
	bug := openbug.Expect(t, "backlog-over-bytes-or-rate-refused")
	const calls, large, perSecond = 600, 64 << 10, 100
	l := languages[0] // Go
	l.prepare(t)
	for _, limit := range []struct {
		name   string
		size   int
		admits func(underWay, admitted int, since time.Duration) bool
	}{
		{"a connection's bytes", large, func(underWay, _ int, _ time.Duration) bool {
			return (underWay+1)*(large+frontend.RequestCost) <= frontend.ConnectionBytes
		}},
		{"a token's rate", 1, func(_, admitted int, since time.Duration) bool {
			return float64(admitted) < perSecond*(1+since.Seconds())
		}},
	} {
		fakes := newFakes(t, nil, "a", "a")
		s := scene{l.start(t).connect(fakes[0].target(l)), fakes[0], fakes[1], fakes[0].hello()}
		s.nothingElse()
		s.first.silent.Store(true)
		began, ended := time.Now(), make(chan string, calls)
		for i := range calls {
			c := s.send("get", fmt.Sprint("name=", i))
			go func() { ended <- c.next().status }()
		}
		var underWay []request
		var admitted, refused, failed int
		for left := calls; left > 0; {
			select {
			case r := <-s.second.requests:
				if limit.admits(len(underWay), admitted, time.Since(began)) {
					underWay, admitted = append(underWay, r), admitted+1
				} else {
					refused++
					r.reply(unavailable())
				}
			case status := <-ended:
				if left--; status == "unavailable" && refused > 0 {
					failed++
				} else if status != "ok" {
					t.Fatalf("a call ended as %s", status)
				}
			case <-time.After(100 * time.Millisecond):
				for _, r := range underWay {
					r.reply(found(strings.Repeat("x", limit.size), 1))
				}
				underWay = nil
			}
		}
		if failed > 0 {
			bug.Errorf("%d calls of %d failed, as the backlog was over %s", failed, calls, limit.name)
		}
	}
}
