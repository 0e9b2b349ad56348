package tlsconn_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/auth/tlsconn"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
)

const alert, handshake, data = 21, 22, 23

var keyUpdate, keyUpdateRequested = []byte{24, 0, 0, 1, 0}, []byte{24, 0, 0, 1, 1}

// script is a socket that, once it is on, reads from one buffer and writes to another.
type script struct {
	net.Conn
	on      bool
	in, out bytes.Buffer
}

func (s *script) Read(b []byte) (int, error) {
	if s.on {
		return s.in.Read(b)
	}
	return s.Conn.Read(b)
}

func (s *script) Write(b []byte) (int, error) {
	if s.on {
		return s.out.Write(b)
	}
	return s.Conn.Write(b)
}

// pair is a connection of ours, and crypto/tls at its other end, after their handshake.
type pair struct {
	ours             *tlsconn.Conn
	theirs           *tls.Conn
	toOurs, toTheirs *script
	forger           *tlsconn.Forger // if ours is the server
}

type ends struct {
	client, server *tls.Config
	dials, secrets bool
}

func (e ends) shake(t *testing.T) (p pair) {
	near, far := net.Pipe()
	defer near.Close()
	p.toOurs, p.toTheirs = &script{Conn: near}, &script{Conn: far}
	ours, theirs, theirSecrets := e.server.Clone(), e.client.Clone(), new(tlsconn.Secrets)
	if e.dials {
		ours, theirs = theirs, ours
	}
	if theirs.KeyLogWriter = theirSecrets; e.secrets {
		ours.KeyLogWriter = new(tlsconn.Secrets)
	}
	if p.theirs = tls.Client(p.toTheirs, theirs); e.dials {
		p.theirs = tls.Server(p.toTheirs, theirs)
	}
	shaken := make(chan error, 1)
	go func() { shaken <- p.theirs.Handshake() }()
	var err error
	if e.dials {
		p.ours, err = tlsconn.Client(t.Context(), p.toOurs, ours)
	} else {
		p.ours = tlsconn.Server(p.toOurs, ours)
		err = p.ours.Handshake()
	}
	if err := errors.Join(err, <-shaken); err != nil {
		t.Fatal(err)
	}
	p.toOurs.on, p.toTheirs.on, p.forger = true, true, tlsconn.NewForger(theirSecrets)
	return p
}

// detach has crypto/tls read one byte of the stream, with whatever it reads ahead, and returns that byte and the rest of the stream.
func (p pair) detach(t *testing.T, stream []byte, ahead int) (first, rest []byte) {
	p.toOurs.in.Write(stream[:ahead])
	first = make([]byte, 1)
	if _, err := io.ReadFull(p.ours, first); err != nil {
		t.Fatal(err)
	}
	p.ours.Detach()
	return first, append(p.toOurs.in.Bytes(), stream[ahead:]...)
}

// open gives ours the stream in random pieces.
func (p pair) open(dice *rand.Rand, stream []byte) (opened []byte, err error) {
	for more := true; more && err == nil; more = len(stream) > 0 {
		n := min(len(stream), dice.IntN(1<<dice.IntN(17)))
		opened, err = p.ours.Open(opened, stream[:n])
		stream = stream[n:]
	}
	return opened, err
}

// expectSealed checks that crypto/tls reads what ours seals, after whatever it has written.
func (p pair) expectSealed(t *testing.T, dice *rand.Rand, written []byte) {
	t.Helper()
	var pieces [][]byte
	for _, size := range []int{1, 0, 16383, 16384, 16385, dice.IntN(70000)} {
		pieces = append(pieces, random(dice, size+1)[:size:size+dice.IntN(2)])
	}
	want := slices.Concat(written, slices.Concat(pieces...))
	sealed, err := p.ours.Seal(p.toOurs.out.Bytes(), pieces)
	p.toTheirs.in.Write(sealed)
	if got, readErr := io.ReadAll(p.theirs); err != nil || readErr != nil || !bytes.Equal(got, want) {
		t.Fatalf("crypto/tls read %d bytes of %d, or the wrong ones: %v, %v", len(got), len(want), err, readErr)
	}
}

func random(dice *rand.Rand, size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(dice.IntN(4)) // with many zeros, which look like padding
	}
	return b
}

func newEnds(t *testing.T) ends {
	client, server := configs(t)
	e := ends{client: client, server: server, secrets: true}
	if e.shake(t).ours.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor has no AES, so crypto/tls keeps the records")
	}
	return e
}

func TestRecordsAreTakenOverWhereverTLSHasGotTo(t *testing.T) {
	e := newEnds(t)
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 1))
		old := seed%10 == 0
		e := ends{e.client.Clone(), e.server.Clone(), seed%3 == 0, true}
		if old {
			e.client.MinVersion, e.client.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		}
		p := e.shake(t)
		var sent, written []byte
		firstEnd := 0
		for i := range 20 {
			b := random(dice, 1+dice.IntN(1<<dice.IntN(16)))
			p.theirs.Write(b) // a failure shows below
			if sent = append(sent, b...); i == 0 {
				firstEnd = p.toTheirs.out.Len()
			} else if dice.IntN(4) == 0 {
				p.ours.Write(b)
				written = append(written, b...)
			}
		}
		stream := p.toTheirs.out.Bytes()
		first, rest := p.detach(t, stream, min(len(stream), firstEnd+dice.IntN(1<<dice.IntN(12))))
		if p.ours.IsDirect() == old {
			t.Fatalf("seed %d: all of TLS 1.3, and only that, should be taken over", seed)
		}
		if opened, err := p.open(dice, rest); err != nil || !bytes.Equal(append(first, opened...), sent) {
			t.Fatalf("seed %d: opened %d bytes of %d, or the wrong ones: %v", seed, 1+len(opened), len(sent), err)
		}
		p.expectSealed(t, dice, written)
	}
}

// oddRecords begins with data, and goes on with all that a client may send, and often something that it may not.
func oddRecords(dice *rand.Rand, f *tlsconn.Forger) (stream []byte, firstEnd int) {
	stream = f.Record(data, []byte("hello"), 0)
	firstEnd = len(stream)
	for range 12 {
		var record []byte
		switch dice.IntN(60) {
		case 0, 1, 2, 3, 4, 5:
			record = f.Record(handshake, keyUpdate, dice.IntN(3))
		case 6, 7, 8, 9:
			record = f.Record(handshake, keyUpdateRequested, 0)
		case 10, 11:
			record = f.Record(data, nil, dice.IntN(3))
		case 12:
			record = f.Record(alert, []byte{1, []byte{0, 90, 40}[dice.IntN(3)]}, 0)
		case 13:
			record = f.Record([]byte{0, 20, 24, alert}[dice.IntN(4)], nil, 0)
		case 14:
			record = f.Record(handshake, []byte{24, 0, 0, 1, 2}, 0)
		case 15:
			record = f.Record(data, random(dice, 16384+dice.IntN(2)*dice.IntN(400)), 0)
		case 16:
			record = f.Record(data, random(dice, 100), 0)
			record[5+dice.IntN(len(record)-5)] ^= 1 << dice.IntN(8)
		case 17:
			record = f.Record(data, []byte("header"), 0)
			record[dice.IntN(3)]++
		case 18:
			f.Record(data, []byte("lost"), 0)
		case 19:
			record = f.Record(data, []byte("twice"), 0)
			record = append(record, record...)
		default:
			record = f.Record(data, random(dice, 1+dice.IntN(1<<dice.IntN(14))), dice.IntN(2)*dice.IntN(300))
		}
		stream = append(stream, record...)
	}
	return stream, firstEnd
}

func TestAnyRecordsMeanWhatTheyDoToCryptoTLS(t *testing.T) {
	e := newEnds(t)
	var direct, failed int
	for seed := range uint64(400) {
		var opened [2][]byte
		var errs [2]error
		for i := range opened {
			e.secrets = i == 0
			p, dice := e.shake(t), rand.New(rand.NewPCG(seed, 2))
			stream, firstEnd := oddRecords(dice, p.forger)
			ahead := min(len(stream), firstEnd+dice.IntN(2)*dice.IntN(60))
			if stream[firstEnd] != data { // crypto/tls looks ahead for an alert
				ahead = firstEnd
			}
			_, rest := p.detach(t, stream, ahead)
			if opened[i], errs[i] = p.open(dice, rest); errs[i] == nil {
				p.expectSealed(t, dice, nil)
			}
			if p.ours.IsDirect() {
				direct++
			}
		}
		if !bytes.Equal(opened[0], opened[1]) || (errs[0] == nil) != (errs[1] == nil) || errors.Is(errs[0], io.EOF) != errors.Is(errs[1], io.EOF) {
			t.Fatalf("seed %d: opened %d bytes and then %v, but crypto/tls %d and then %v", seed, len(opened[0]), errs[0], len(opened[1]), errs[1])
		}
		if errs[0] != nil {
			failed++
		}
	}
	if direct < 300 || direct == 400 || failed < 100 || failed > 350 {
		t.Errorf("%d connections were taken over and %d failed, which leaves cases out", direct, failed)
	}
}

func TestRecordsWithoutDataAreBoundedAfterATakeover(t *testing.T) {
	e := newEnds(t)
	for updates, refused := range map[int]bool{50: false, 200: true} {
		p := e.shake(t)
		stream := p.forger.Record(data, []byte{1}, 0)
		p.detach(t, stream, len(stream))
		var err error
		for i := 0; i < updates && err == nil; i++ {
			_, err = p.ours.Open(nil, slices.Concat(p.forger.Record(handshake, keyUpdate, 0), p.forger.Record(data, []byte{1}, 0)))
		}
		if !p.ours.IsDirect() || (err != nil) != refused {
			t.Errorf("after %d key updates: %v", updates, err)
		}
	}
}

func TestAKeyUpdateIsAnsweredOnlyIfThatIsAskedFor(t *testing.T) {
	p := newEnds(t).shake(t)
	stream := p.forger.Record(data, []byte{1}, 0)
	p.detach(t, stream, len(stream))
	for _, update := range [][]byte{keyUpdate, keyUpdateRequested, keyUpdate} {
		_, err := p.ours.Open(nil, p.forger.Record(handshake, update, 0))
		if sealed, _ := p.ours.Seal(nil, nil); err != nil || (len(sealed) > 0) != (update[4] == 1) {
			t.Errorf("%v was answered with %d bytes: %v", update, len(sealed), err)
		}
	}
}

func TestLinksAndSessionsAreTakenOver(t *testing.T) {
	newEnds(t)
	a, err := credentials.New(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	keys, keysErr := auth.Open(auth.Files{Dir: a.Path(credentials.ServerDir)})
	ca, caErr := os.ReadFile(a.Path(credentials.CAFile))
	config, configErr := tlsconn.Trusting(ca)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(keysErr, caErr, configErr, err); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	config.SessionTicketsDisabled, config.ClientSessionCache = false, tls.NewLRUClientSessionCache(1)
	for _, kind := range []string{"link", "session", "resumed session"} {
		accepted := make(chan net.Conn, 1)
		go func() {
			far, _ := listener.Accept() // a failure shows at the other end
			if far, _, err := keys.Accept(t.Context(), far); err == nil {
				io.CopyN(far, far, 1)
				accepted <- far
			}
		}()
		near, err := net.Dial("tcp", listener.Addr().String())
		if err == nil && kind == "link" {
			near, err = keys.DialPeer(t.Context(), near)
		} else if err == nil {
			near, err = tlsconn.Client(t.Context(), near, config)
		}
		if err != nil {
			t.Fatal(err)
		}
		near.Write([]byte{1})
		if _, err := near.Read([]byte{0}); err != nil {
			t.Fatal(err)
		}
		caller, callee := near.(*tlsconn.Conn), (<-accepted).(*tlsconn.Conn)
		caller.Detach()
		callee.Detach()
		sealed, _ := callee.Seal(nil, [][]byte{[]byte(kind)})
		opened, err := caller.Open(nil, sealed)
		if !callee.IsDirect() || caller.IsDirect() != (kind == "link") || callee.ConnectionState().DidResume != (kind == "resumed session") || string(opened) != kind {
			t.Errorf("a %s is not taken over, or gave %q: %v", kind, opened, err)
		}
		caller.Close()
		callee.Close()
	}
}
