package native_test

import (
	"bytes"
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frontendtest"
	"github.com/theseus-mem/theseus/internal/frontend/native"
	"github.com/theseus-mem/theseus/internal/frontend/watch"
	"github.com/theseus-mem/theseus/internal/loop"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

// heldClock can hold up one reading of the clock. The outbox reads it under its mutex, so the
// session's next request then waits just where a preemption would have to stop it.
type heldClock struct {
	*frontendtest.Server
	armed            atomic.Bool
	holding, release chan struct{}
}

func (b *heldClock) Clock() uint64 {
	if b.armed.Swap(false) {
		close(b.holding)
		<-b.release
	}
	return 0
}

// A key is retired while a get is being taken in. The client's source has had tokens of
// the new key all along, so the client must connect again and resend the get.
func TestAGetOutlivesTheRetirementOfItsKey(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	authority, err := credentials.New(dir, nil)
	check(err)
	keys, err := auth.Open(auth.Files{Dir: authority.Path(credentials.ServerDir)})
	check(err)
	backend := &heldClock{Server: frontendtest.NewCluster(t).Add("a"), holding: make(chan struct{}), release: make(chan struct{})}
	l, err := loop.New()
	check(err)
	l.Start(nil)
	defer l.Close()
	front := native.New(backend, l, watch.NewHub(backend), auth.NewGate(keys), frontendtest.Quiet)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	defer front.Shutdown(ctx)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			if secured, _, err := keys.Accept(ctx, conn); err == nil {
				go front.ServeConn(secured)
			}
		}
	}()

	db, err := client.Dial(ctx, listener.Addr().String(), client.Pinned(), client.WithCAFile(authority.Path(credentials.CAFile)),
		client.WithTokenSource(func(context.Context) (string, error) {
			return credentials.Token(dir, auth.Grant{Subject: "headset", Read: []string{""}, Write: []string{""}, Expires: time.Now().Add(time.Hour)})
		}))
	check(err)
	defer db.Close()
	_, err = db.Put(ctx, "ball", []byte("3,4"))
	check(err)
	for _, step := range []credentials.Step{credentials.Trust, credentials.Switch} {
		check(authority.Rotate(step))
		_, err = keys.Reload()
		check(err)
	}
	check(authority.Rotate(credentials.Retire)) // the server has yet to look at its folder

	backend.Intercept(func(req api.Request, done func(api.Result)) {
		backend.Intercept(nil)
		go func() {
			time.Sleep(10 * time.Millisecond) // for the loop to end its turn
			backend.armed.Store(true)
			done(api.Result{Err: api.ErrNotFound})
		}()
	})
	first := make(chan error, 1)
	go func() { _, err := db.Get(ctx, "other"); first <- err }()
	<-backend.holding
	second := make(chan error, 1)
	go func() { _, err := db.Get(ctx, "ball"); second <- err }()
	stacks := make([]byte, 1<<20)
	for until := time.Now().Add(100 * time.Millisecond); time.Now().Before(until); time.Sleep(time.Millisecond) {
		if bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*outbox).begin(")) {
			break
		}
	}
	_, err = keys.Reload()
	check(err)
	close(backend.release)

	<-first
	if err := <-second; err != nil {
		t.Fatalf("the get failed, though the client's source has a good token: %v", err)
	}
}
