package connlimit

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/theseus-mem/theseus/internal/wait"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type rig struct {
	*testing.T
	*Limiter
	port net.Listener
}

func start(t *testing.T) rig {
	l, err := New(true)
	tcp, unbound := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err := errors.Join(err, unbound); err != nil {
		t.Fatal(err)
	}
	r := rig{t, l, l.Listen(tcp)}
	t.Cleanup(func() { r.port.Close(); l.Close() })
	return r
}

// call connects from 127.0.0.source, and sends text.
func (r rig) call(source byte, text string) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, source)}}).Dial("tcp", r.port.Addr().String())
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(timeout / 2))
	io.WriteString(conn, text)
	return conn
}

// accept returns the next connection that gets a slot, and its first byte.
func (r rig) accept() (*Conn, string) {
	conn, err := r.port.Accept()
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { conn.Close() })
	first := make([]byte, 1)
	conn.Read(first)
	return Of(conn), string(first)
}

func (r rig) awaitQueued(n int) {
	for deadline := time.Now().Add(timeout / 2); ; time.Sleep(time.Millisecond) {
		r.mu.Lock()
		queued := r.queue[peerSource].Len() + r.queue[lightSource].Len() + r.queue[heavySource].Len()
		r.mu.Unlock()
		if queued == n {
			return
		}
		if time.Now().After(deadline) {
			r.Fatalf("%d connections are queued, not %d", queued, n)
		}
	}
}

func TestSlotsGoToPeersThenQuietSourcesAndToTheNewestFirst(t *testing.T) {
	r := start(t)
	r.call(4, "p")
	peer, _ := r.accept()
	peer.AdmitPeer()
	r.mu.Lock()
	r.penalties = slots
	r.mu.Unlock()
	for range maxLight {
		r.call(2, "") // silent, and so never given a slot
	}
	for i, c := range []struct {
		source byte
		text   string
	}{{4, "1"}, {3, "3"}, {3, "2"}, {2, "5"}, {2, "4"}} {
		r.call(c.source, c.text)
		r.awaitQueued(i + 1)
	}
	time.Sleep(recent) // so that they are a backlog
	r.mu.Lock()
	r.penalties = 0
	r.news.Wake()
	r.mu.Unlock()
	var order string
	for range 5 {
		_, first := r.accept()
		order += first
	}
	if order != "12345" {
		t.Errorf("they were served in the order %s", order)
	}
}

func TestBytesAreBoundedUntilAdmission(t *testing.T) {
	r := start(t)
	talkative := r.call(1, string(make([]byte, maxFirstBytes+1)))
	for _, admit := range []bool{false, true} {
		caller := r.call(1, "x")
		c, first := r.accept()
		if admit && c.AdmitClient() != nil || first != "x" {
			t.Fatalf("accepted the caller that began with %q, or could not admit it", first)
		}
		go caller.Write(make([]byte, maxHandshakeBytes))
		if _, err := io.ReadFull(c, make([]byte, maxHandshakeBytes)); (err == nil) != admit {
			t.Errorf("admitted: %v; reading: %v", admit, err)
		}
		c.Close()
	}
	if _, err := talkative.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a caller that sent more than a ClientHello was kept")
	}
	if stats := r.Stats(); stats.Clients != 0 || stats.Unauthenticated != 0 {
		t.Errorf("with every connection closed: %+v", stats)
	}
}

func TestHalfAClientHelloTakesNoSlot(t *testing.T) {
	r := start(t)
	slow := r.call(1, "\x16\x03\x01\x00\x02a")
	r.call(1, "x")
	if _, first := r.accept(); first != "x" {
		t.Fatalf("a slot went to the caller that began with %q", first)
	}
	io.WriteString(slow, "b")
	if _, first := r.accept(); first != "\x16" {
		t.Fatalf("a slot went to the caller that began with %q", first)
	}
}

func TestANoisySourceCannotSpendAQuietOnesCreditAndSuccessEarnsMore(t *testing.T) {
	r := start(t)
	r.mu.Lock()
	r.credit[heavySource].handshakes = -1e6
	r.credit[lightSource] = credit{handshakes: 1} // which time doesn't fill
	r.mu.Unlock()
	for range maxLight {
		r.call(2, "")
	}
	r.call(2, "h")
	for range 3 {
		r.call(3, "l")
		c, first := r.accept()
		if first != "l" || c.AdmitClient() != nil {
			t.Fatalf("accepted the caller that began with %q, or could not admit it", first)
		}
	}
	r.awaitQueued(1)
}

func TestAConnectionThatWaitsTooLongIsClosed(t *testing.T) {
	r := start(t)
	silent := r.call(1, "")
	r.call(1, "x")
	r.accept()
	c, left := r.longestWaiting()
	if c == nil || left <= 0 || left > timeout {
		t.Fatalf("the silent connection has %v left", left)
	}
	r.mu.Lock()
	c.accepted = c.accepted.Add(-timeout)
	r.mu.Unlock()
	go r.expireWaiting() // the Limiter's own is asleep
	if _, err := silent.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("its read ended with %v", err)
	}
}

func TestACrowdsSlowHandshakesAreNotEvictedForItsOwnNextCaller(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	for name, c := range map[string]struct {
		waiting    class
		admittedIn time.Duration // another of the crowd, if any
		age        time.Duration
		evicted    bool
	}{
		"none has got in yet":        {heavySource, 0, 2 * s, false},
		"none ever does":             {heavySource, 0, maxPatience + s, true},
		"the others are as slow":     {heavySource, 2 * s, 3 * s, false},
		"the others are prompt":      {heavySource, 10 * ms, 2 * s, true},
		"a quiet address is waiting": {lightSource, 2 * s, 2 * s, true},
	} {
		now := time.Now()
		l := &Limiter{penalties: slots - 1, credit: fullCredit(now), news: wait.NewSignal(), sources: map[netip.Addr]int{}}
		begin := func(ago time.Duration) *Conn {
			conn := &Conn{state: handshaking, class: heavySource, granted: now.Add(-ago)}
			conn.inPool = l.handshaking.PushBack(conn)
			return conn
		}
		if begin(c.age); c.admittedIn > 0 {
			l.settle(begin(c.admittedIn), client)
		}
		l.enqueue(&Conn{class: c.waiting})
		if _, overdue, _ := l.grant(); (overdue != nil) != c.evicted {
			t.Errorf("%s: a handshake of %v is evicted: %v", name, c.age, overdue != nil)
		}
	}
}
