package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/frontend"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/history"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func native(requests ...*pb.Request) []byte {
	stream, batch := bytes.NewBuffer([]byte{frame.Magic}), frame.NewBatch()
	batch.Add(&pb.Request{Id: 1, Op: pb.Op_OP_HELLO, Hello: &pb.Hello{Version: frame.Version}}, nil)
	for i, r := range requests {
		r.Id = uint64(i + 2)
		batch.Add(r, nil)
	}
	_ = batch.Send(stream) // a buffer takes everything
	return stream.Bytes()
}

// At each frontend, more clients than its memory could hold send half a request, or
// ask for large values and read nothing. A large write through the same frontend
// must not have to wait until they time out.
func TestStuckClientsHurtNobodyElse(t *testing.T) {
	c := start(t, cluster.Options{Shards: 8})
	l := startLoad(t, c.Target(), everyday())
	s, large := c.Servers()[0], noise[:client.MaxValue]
	db, rdb := c.pinned(s), redis.NewClient(&redis.Options{Addr: s.RESP, MaxRetries: -1})
	defer rdb.Close()
	_, err := db.Put(bounded(t), "large", large)
	must(t, err)
	var gets []*pb.Request
	for range 16 {
		gets = append(gets, &pb.Request{Op: pb.Op_OP_GET, Name: []byte("large")})
	}
	const sent = 600 << 10

	for _, d := range []struct {
		name, address    string
		halfSent, unread []byte
		write            func() error
	}{
		{"native", s.Address, native(&pb.Request{Op: pb.Op_OP_PUT, Name: []byte("half"), Value: large})[:sent], native(gets...),
			func() error { _, err := db.Put(t.Context(), "honest", large); return err }},
		{"Redis", s.RESP, fmt.Appendf(nil, "*3\r\n$3\r\nSET\r\n$4\r\nhalf\r\n$%d\r\n%s", len(large), large[:sent]), []byte(strings.Repeat("GET large\r\n", 16)),
			func() error { return rdb.Set(t.Context(), "honest", large, 0).Err() }},
		{"HTTP", s.HTTP, fmt.Appendf(nil, "PUT /v1/objects/half HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", len(large), large[:sent]),
			[]byte(strings.Repeat("GET /v1/objects/large HTTP/1.1\r\nHost: x\r\n\r\n", 16)),
			func() error { return httpPut("http://"+s.HTTP+"/v1/objects/honest", large) }},
	} {
		for how, stream := range map[string][]byte{"half-sent requests": d.halfSent, "unread answers": d.unread} {
			began, release := time.Now(), getStuck(t, d.address, stream, sized(160, 1000))
			took := eventually(t, "a large write", d.write)
			if took > frontend.Timeout/2 {
				t.Error("a large write had to wait for the stuck clients")
			}
			l.insist(db, history.Put, firstOwn)
			t.Logf("%s frontend, %s: a large write took %v; the others had %v", d.name, how, took, l.between(began, time.Now()))
			release()
		}
	}
	if _, err := db.Get(bounded(t), "half"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("half a value was stored: %v", err)
	}
	l.finish()
	if all := summarise(l.history.History().Ops); *full && all.failed() > 0 {
		t.Error("some of the other clients' operations failed")
	}
}

func getStuck(t *testing.T, address string, stream []byte, count int) (release func()) {
	var conns []net.Conn
	for range count {
		conn, err := net.Dial("tcp", address)
		must(t, err)
		must(t, conn.(*net.TCPConn).SetReadBuffer(4<<10))
		go conn.Write(stream) // fails if the server hangs up first, as it may
		conns = append(conns, conn)
	}
	time.Sleep(time.Second / 2) // for the server to take them in
	return func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
}

func httpPut(url string, value []byte) error {
	request, err := http.NewRequest(http.MethodPut, url, bytes.NewReader(value))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode/100 != 2 {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	return nil
}
