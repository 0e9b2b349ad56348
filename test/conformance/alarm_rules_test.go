package conformance

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
)

// serveAll has the fakes answer every request.
func serveAll(t *testing.T, fakes []*fake) {
	for _, f := range fakes {
		go func() {
			for {
				select {
				case r := <-f.requests:
					r.reply(found("1", 1))
				case <-t.Context().Done():
					return
				}
			}
		}()
	}
}

// getWhileSilent makes a call with the default time limit while the client's server answers nothing.
func getWhileSilent(d *driver, fakes []*fake) {
	for _, f := range fakes {
		if f.self.Id == d.do("server").Get("id") {
			f.silent.Store(true)
			defer f.silent.Store(false)
			break
		}
	}
	d.do("get", ball)
}

func alarmsLeaveTimeForACall(t *testing.T, l *language) {
	fakes, d := newFakes(t, nil, "a", "a"), l.start(t)
	serveAll(t, fakes)
	d.do("connect", "target="+fakes[0].target(l)+","+fakes[1].target(l), "timeout=5000")
	for range 7 {
		getWhileSilent(d, fakes)
	}
}

func slowHelloIsForgotten(t *testing.T, l *language) {
	fakes, d := newFakes(t, nil, "a", "a"), l.start(t)
	serveAll(t, fakes)
	fakes[0].lateHello.Store(int64(1700 * time.Millisecond))
	d.do("connect", "target="+fakes[0].target(l), "timeout=5000")
	for range 100 {
		d.do("get", ball)
	}
	getWhileSilent(d, fakes)
}

func TestATokenSourceMayTakeLongerThanADial(t *testing.T) {
	t.Parallel()
	issuer := newAuthority(t)
	fakes := newFakes(t, &tls.Config{Certificates: []tls.Certificate{issuer.issue(t, tlsconn.ServerName, time.Now().Add(time.Hour))}}, "a", "a")
	var cut atomic.Bool
	db := must(client.Dial(t.Context(), fakes[0].self.Address, client.WithCA(issuer.pem(authorityName)), client.WithTokenSource(func(ctx context.Context) (string, error) {
		select {
		case <-time.After(1500 * time.Millisecond):
			return "token", nil
		case <-ctx.Done():
			cut.Store(true)
			return "", ctx.Err()
		}
	})))(t)
	defer db.Close()
	fakes[0].helloInUse().conn.Close()
	if fakes[1].hello(); cut.Load() {
		t.Error("the source was cancelled, and its time was counted against a server")
	}
}
