package web

import (
	"io"
	"net"
	"strings"
	"testing"
)

// sendRaw sends bytes, hangs up its own side, and returns the answer.
func (s site) sendRaw(request string) string {
	s.t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	if err != nil {
		s.t.Fatal(err)
	}
	defer conn.Close()
	io.WriteString(conn, request)
	conn.(*net.TCPConn).CloseWrite()
	answer, _ := io.ReadAll(conn)
	return string(answer)
}

func TestAWriteThatCannotBeHonouredChangesNothing(t *testing.T) {
	s := start(t)
	s.want("PUT /v1/objects/x", "0123456789", 204, "")
	for header, value := range map[string]string{
		"Content-Range": "bytes 8-9/10", "Range": "bytes=8-9", "If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT",
		"Theseus-TTL": "5", "X-Idempotency-Key": "1", "Content-MD5": "AAAA",
	} {
		s.want("PUT /v1/objects/x", "89", 400, header, header, value)
		s.want("DELETE /v1/objects/x", "", 400, header, header, value)
		s.want("POST /v1/objects/x?add=1", "", 400, header, header, value)
	}
	s.want("PUT /v1/objects/x", "89", 415, "Content-Encoding", "Content-Encoding", "gzip")
	for _, query := range []string{"y", "TTL=5", "ttl=5&ttl=6", "ttl=5;", "if=absent", "add=1"} {
		s.want("PUT /v1/objects/x?"+query, "89", 400, "invalid")
		s.want("DELETE /v1/objects/x?"+query, "", 400, "invalid")
		s.want("POST /v1/objects/x?add=1&"+query, "", 400, "invalid")
	}
	if answer := s.sendRaw("PUT /v1/objects/x HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n89\r\n0\r\n\r\n"); !strings.Contains(answer, " 411 ") {
		t.Errorf("a chunked PUT in HTTP/1.0: %q", answer)
	}
	s.want("GET /v1/objects/x", "", 200, "0123456789")
}

func TestAReadIsOfWhatWasAskedOrIsRefused(t *testing.T) {
	s := start(t)
	etag := s.want("PUT /v1/objects/room/a;b/chair", "v", 204, "").Get("ETag")
	s.want("PUT /v1/objects/account", "v", 204, "")
	for _, query := range []string{"prefix=room/a;b/", "prefix=room/100%/", "prefix=room/a&b/", "Prefix=room/", "prefix=&prefix=room/"} {
		s.want("GET /v1/objects?"+query, "", 400, "invalid")
	}
	s.want("GET /v1/objects?prefix=room/a%3Bb/", "", 200, `{"names":["room/a;b/chair"]}`)
	s.want("GET /v1/objects/account?s", "", 400, "%3F")
	s.want("GET /v1/places/{room}/?prefix=a", "", 400, "no parameter")
	s.want("GET /v1/objects/room/a;b/chair", "", 200, "v", "If-Match", etag)
	s.want("GET /v1/objects/account", "", 412, "condition_failed", "If-Match", etag)
}

func TestARequestThatIsCutAnywhereIsNotApplied(t *testing.T) {
	s := start(t)
	s.want("PUT /v1/objects/x", "whole", 204, "")
	for _, request := range []string{
		"PUT /v1/objects/x HTTP/1.1\r\nHost: localhost\r\nContent-Length: 3\r\n\r\nnew",
		"PUT /v1/objects/x HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nn\r\n2\r\new\r\n0\r\n\r\n",
		"DELETE /v1/objects/xy HTTP/1.1\r\nHost: localhost\r\nIf-Match: *\r\n\r\n",
	} {
		before := s.server.Requests.Load()
		for cut := range len(request) {
			if s.sendRaw(request[:cut]); s.server.Requests.Load() != before {
				t.Fatalf("%q was applied", request[:cut])
			}
		}
		if answer := s.sendRaw(request); s.server.Requests.Load() == before {
			t.Errorf("%q: %q", request, answer)
		}
	}
}

func TestTheBodyOfADeleteIsIgnored(t *testing.T) {
	s := start(t)
	s.want("PUT /v1/objects/x", "0123456789", 204, "")
	s.want("DELETE /v1/objects/x", "{}", 204, "")
	s.want("GET /v1/objects/x", "", 404, "")
}
