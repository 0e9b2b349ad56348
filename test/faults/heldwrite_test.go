package faults

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/lab/cluster/clustertest"
)

// hold sends a request but for its last byte, as if the network had held that up. Its release returns the answer's first line.
func hold(t *testing.T, address, request string) (release func() string) {
	conn, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, request[:len(request)-1])
	return func() string {
		io.WriteString(conn, request[len(request)-1:])
		answer, err := bufio.NewReader(conn).ReadString('\n')
		must(t, err)
		return strings.TrimSpace(answer)
	}
}

// No server can tell a write that was held up from a new one. These are the forms that the guide gives for that.
func TestAHeldUpWriteInASafeFormUndoesNoLaterOne(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Shards: 4})
	first, second := c.Servers()[0], c.Servers()[1]
	db, err := second.Dial(t.Context())
	must(t, err)
	defer db.Close()
	put := func(header string) string {
		return "PUT /v1/objects/x HTTP/1.1\r\nHost: localhost\r\n" + header + "Content-Length: 4\r\n\r\nheld"
	}
	for _, form := range []struct {
		name, address, request string // the request may have the first version
		repeated               bool   // through another server, before the later write
		answer, value          string
	}{
		{"If-Match", first.HTTP, put("If-Match: \"ETAG\"\r\n"), false, "HTTP/1.1 412 Precondition Failed", "later"},
		{"IFEQ", first.RESP, "SET x held IFEQ first\r\n", false, "$-1", "later"},
		{"Idempotency-Key", first.HTTP, put("Idempotency-Key: k\r\n"), true, "HTTP/1.1 204 No Content", "later"},
		{"a plain put, which is not safe", first.HTTP, put(""), false, "HTTP/1.1 204 No Content", "held"},
	} {
		version, err := db.Put(bounded(t), "x", []byte("first"))
		must(t, err)
		release := hold(t, form.address, strings.Replace(form.request, "ETAG", fmt.Sprintf("%x", []byte(version)), 1))
		if form.repeated {
			hold(t, second.HTTP, form.request)()
		}
		_, err = db.Put(bounded(t), "x", []byte("later"))
		must(t, err)
		answer := release()
		found, err := db.Get(bounded(t), "x")
		if must(t, err); answer != form.answer || string(found.Value) != form.value {
			t.Errorf("%s: the answer was %q, and the object holds %q", form.name, answer, found.Value)
		}
	}
}
