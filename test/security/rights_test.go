package security

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/auth"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	"github.com/theseus-mem/theseus/internal/ops/credentials"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

func (s site) badTokens() map[string]string {
	admin := auth.Grant{Subject: "x", Admin: true, Expires: time.Now().Add(time.Hour)}
	good, modest := strings.Split(s.token(admin), "."), strings.Split(s.token(auth.Grant{Read: under("x")}), ".")
	return map[string]string{
		"missing":           "",
		"garbage":           "open-sesame",
		"expired":           s.token(auth.Grant{Admin: true, Expires: time.Now().Add(-time.Second)}),
		"another cluster's": must(credentials.Token(otherCluster(s.t), admin))(s.t),
		"altered":           modest[0] + "." + good[1] + "." + modest[2],
		"unsigned":          base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + good[1] + ".",
	}
}

func badTokens(s site) {
	const name = "bad-tokens/secret"
	s.put(name, "kept")
	for kind, token := range s.badTokens() {
		for _, d := range s.drivers() {
			for _, op := range d.ops {
				if got := d.try(token, op, name); got != unauthenticated {
					s.t.Errorf("%s, %v, %s token: %v", d.name, op, kind, got)
				}
			}
		}
		if _, err := client.Dial(bounded(s.t), s.Address, s.cluster.Login(client.WithToken(token))...); !errors.Is(err, client.ErrUnauthenticated) {
			s.t.Errorf("Dial, %s token: %v", kind, err)
		}
	}
	if got := s.value(name); got != "kept" {
		s.t.Errorf("the object now holds %q", got)
	}
}

func rights(s site) {
	token := s.token(auth.Grant{Read: under("rights/r/", "rights/rw/"), Write: under("rights/w/", "rights/rw/")})
	for _, d := range s.drivers() {
		for name, may := range map[string]string{
			"rights/r/1": "r", "rights/w/1": "w", "rights/rw/1": "rw",
			"rights/": "", "rights/rw": "", "rights/rwx/1": "", "Rights/rw/1": "", "/rights/rw/1": "", "x/../rights/rw/1": "",
		} {
			for _, op := range d.ops {
				s.put(name, "kept")
				want, needs := denied, map[bool]string{false: "r", true: "w"}[op == put || op == del]
				if strings.Contains(may, needs) {
					want = ok
				}
				if got := d.try(token, op, name); got != want {
					s.t.Errorf("%s, %v of %s: got %v, want %v", d.name, op, name, got, want)
				}
				after, _ := s.admin.Get(bounded(s.t), name)
				if changed := string(after.Value) != "kept"; changed != (want == ok && needs == "w") {
					s.t.Errorf("%s, %v of %s: it now holds %q", d.name, op, name, after.Value)
				}
			}
		}
	}
	if got := s.tryHTTP(token, list, ""); got != denied {
		s.t.Errorf("listing everything: %v", got)
	}
}

func operatorsPages(s site) {
	// Each may see all that those before it may.
	tokens := []string{"", s.token(auth.Grant{Read: under(""), Write: under("")}), s.token(auth.Grant{Monitor: true}), s.token(auth.Grant{Admin: true})}
	for page, least := range map[string]int{
		"GET /readyz": 0, "GET /": 0, "GET /v1/openapi.yaml": 0,
		"GET /v1/members": 1, "GET /v1/self": 1,
		"GET /metrics": 2, "GET /v1/status": 2,
		"GET /v1/overview": 3, "GET /debug/pprof/": 3, "GET /debug/pprof/heap": 3, "GET /debug/pprof/profile?seconds=1": 3,
		"GET /debug/pprof/trace?seconds=0.1": 3, "POST /debug/faults": 3, "POST /debug/die-at": 3,
	} {
		method, path, _ := strings.Cut(page, " ")
		for rank, token := range tokens {
			want := map[string]int{"GET": 200, "POST": 400}[method] // the body is no JSON
			if rank < least {
				want = map[bool]int{true: 401, false: 403}[token == ""]
			}
			if got := s.call(method, path, token).StatusCode; got != want {
				s.t.Errorf("%s with token %d: got %d, want %d", page, rank, got, want)
			}
		}
	}
}

func operatorsCalls(s site) {
	call := func(verb string) *pb.Request {
		return &pb.Request{Op: pb.Op_OP_ADMIN, Name: []byte(verb), Value: fmt.Appendf(nil, "%q", s.ID())}
	}
	user := s.frames(s.native()).expect(hello(s.token(auth.Grant{Read: under(""), Write: under("")})), ok)
	monitor := s.frames(s.webSocket()).expect(hello(s.token(auth.Grant{Monitor: true})), ok)
	user.expect(call(frame.AdminStatus), denied)
	monitor.expect(call(frame.AdminStatus), ok).expect(request(get, "x"), denied)
	for _, verb := range []string{frame.AdminInit, frame.AdminInspect, frame.AdminDrain, frame.AdminRecover, frame.AdminForget, "any-later-verb"} {
		user.expect(call(verb), denied)
		monitor.expect(call(verb), denied)
	}
}

func inTheClear(s site) {
	token := s.token(auth.Grant{Admin: true})
	native := s.frames(s.connect(s.Address, nil))
	must(native.Write([]byte{frame.Magic}))(s.t)
	native.expect(hello(token), unauthenticated)

	redis := s.connect(s.RESP, nil)
	fmt.Fprintf(redis, "AUTH %s\r\nPING\r\n", token)
	if reply, _ := io.ReadAll(redis); strings.Contains(string(reply), "+") {
		s.t.Errorf("Redis answered %q", reply)
	}
	if res, err := http.Get("http://" + s.HTTP + "/readyz"); err == nil {
		if res.Body.Close(); res.StatusCode != http.StatusBadRequest {
			s.t.Errorf("HTTP answered %s", res.Status)
		}
	}
	if _, err := client.Dial(bounded(s.t), s.Address, client.WithToken(token)); !errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrUnauthenticated) {
		s.t.Errorf("the client should have kept its token to itself: %v", err)
	}
}

func origins(s site) {
	token := s.token(auth.Grant{Write: under("origins")})
	upgrade := []string{"Connection", "Upgrade", "Upgrade", "websocket", "Sec-WebSocket-Version", "12"} // 400 once past the origin
	for origin, allowed := range map[string]bool{
		"https://app.example.com": true, "http://localhost:5173": true,
		"https://evil.test": false, "https://example.com.evil.test": false, "https://localhost.evil.test": false, "null": false,
	} {
		for _, res := range []*http.Response{
			s.call("PUT", "/v1/objects/origins", token, "Origin", origin),
			s.call("OPTIONS", "/v1/objects/origins", "", "Origin", origin),
			s.call("GET", "/v1/ws", "", append(upgrade, "Origin", origin)...),
		} {
			if (res.StatusCode != http.StatusForbidden) != allowed || (res.Header.Get("Access-Control-Allow-Origin") == origin) != allowed {
				s.t.Errorf("%s %s from %s: %s, %v", res.Request.Method, res.Request.URL.Path, origin, res.Status, res.Header)
			}
		}
	}
}

func publicCertificate(s site) {
	browser := s.tls.Clone()
	browser.ServerName = "localhost"
	err := s.connect(s.HTTP, browser).(*tls.Conn).Handshake()
	if _, other := errors.AsType[*tls.CertificateVerificationError](err); !other {
		s.t.Errorf("a browser was not shown the public certificate: %v", err)
	}
	check(s.t, s.connect(s.RESP, browser).(*tls.Conn).Handshake())
	must(client.Dial(bounded(s.t), "https://"+s.HTTP+"/v1/members", s.cluster.Login()...))(s.t).Close()
}
