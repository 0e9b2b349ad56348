package outside

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/client"
)

// site is what a customer knows of a cluster.
type site struct {
	target        string // the stable name
	ca, tokenFile string // both empty for an open cluster
	regions       []string
	resp, http    func() []string

	timeout time.Duration   // of most calls, if it isn't the usual one
	options []client.Option // for every Go client
	mayFill bool            // whether a write may be refused for lack of room
	patient atomic.Bool     // while set, no call gets a tiny deadline

	rotates     bool // whether the authority may change
	wrongClocks bool // whether an object may expire at any time

	tls *tls.Config
	web *http.Client
}

// token, like the authority, is read at each use, as it may be rotated.
func (s *site) token() string {
	token, _ := os.ReadFile(s.tokenFile) // an open cluster has none
	return strings.TrimSpace(string(token))
}

func (s *site) login() error {
	if s.ca != "" {
		if s.token() == "" {
			return fmt.Errorf("no token in %q", s.tokenFile)
		}
		s.tls = &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(c tls.ConnectionState) error {
			pem, err := os.ReadFile(s.ca)
			roots := x509.NewCertPool()
			roots.AppendCertsFromPEM(pem)
			_, untrusted := c.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: "server.theseus.internal"})
			return errors.Join(err, untrusted)
		}}
	}
	s.web = &http.Client{Transport: &http.Transport{TLSClientConfig: s.tls, MaxIdleConnsPerHost: 16}}
	return nil
}

func (s *site) dial(ctx context.Context, opts ...client.Option) (*client.Client, error) {
	if s.ca != "" {
		opts = append(opts, client.WithCAFile(s.ca), client.WithTokenFile(s.tokenFile))
	}
	opts = append(opts, s.options...)
	return client.Dial(ctx, s.target, opts...)
}

func (s *site) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, *binary, args...)
	cmd.Env = []string{"THESEUS_ADDR=" + s.target, "THESEUS_CA=" + s.ca, "THESEUS_TOKEN_FILE=" + s.tokenFile}
	return cmd
}

func (s *site) request(ctx context.Context, method, address, path string, body []byte, etag string) (*http.Response, []byte, error) {
	scheme := "http://"
	if s.tls != nil {
		scheme = "https://"
	}
	req, err := http.NewRequestWithContext(ctx, method, scheme+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if s.tls != nil {
		req.Header.Set("Authorization", "Bearer "+s.token())
	}
	if etag != "" {
		req.Header.Set("If-None-Match", etag)
	}
	resp, err := s.web.Do(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	return resp, data, err
}

// A driver makes the call that o describes, and fills in what came back. Its
// error is an answer that the documents don't allow.
type driver interface {
	call(ctx context.Context, o *op) error
}

// nativeDriver presents the version that it last read or wrote.
type nativeDriver struct {
	*client.Client
	held op
}

func (d *nativeDriver) call(ctx context.Context, o *op) (err error) {
	o.driver = "native"
	var object client.Object
	switch {
	case o.kind == put:
		object.Version, err = d.Put(ctx, o.name, encode(o.name, o.value))
	case o.kind == del:
		err = d.Delete(ctx, o.name)
	case d.held.name == o.name:
		var changed bool
		object, changed, err = d.GetIfChanged(ctx, o.name, client.Version(d.held.version))
		if err == nil && !changed {
			o.driver, object.Value = "native unchanged", encode(o.name, d.held.value)
		}
	default:
		object, err = d.Get(ctx, o.name)
	}
	switch {
	case err == nil:
		o.outcome, o.version = ok, string(object.Version)
		if o.kind == get {
			o.value = decode(o.name, object.Value)
		}
		if o.value > 0 {
			d.held = *o
		}
	case errors.Is(err, client.ErrNotFound) && o.kind == get:
		o.outcome = ok
	case errors.Is(err, client.ErrUnavailable):
		o.outcome = refused
	case !errors.Is(err, client.ErrUnknown):
		return err
	}
	return nil
}

// httpDriver goes to any server, whatever its state, and presents its last ETag.
type httpDriver struct {
	*site
	held op
}

func (d *httpDriver) call(ctx context.Context, o *op) error {
	o.driver = "http"
	var body []byte
	var etag string
	if o.kind == put {
		body = encode(o.name, o.value)
	} else if o.kind == get && d.held.name == o.name {
		etag = d.held.version
	}
	resp, data, err := d.request(ctx, strings.ToUpper(string(o.kind)), anyOf(d.http()), "/v1/objects/"+o.name, body, etag)
	if err != nil {
		o.outcome = broken(err)
		return nil
	}
	switch resp.StatusCode {
	case http.StatusOK:
		o.outcome, o.value = ok, decode(o.name, data)
	case http.StatusNotModified:
		o.outcome, o.value, o.driver = ok, d.held.value, "http unchanged"
	case http.StatusNoContent, http.StatusNotFound:
		o.outcome = ok
	case http.StatusServiceUnavailable:
		o.outcome = refused
	case http.StatusGatewayTimeout:
	default:
		return fmt.Errorf("%s: %s", resp.Status, data)
	}
	if o.kind == put && resp.Header.Get("ETag") == "" {
		return nil // checkPutVersions judges a put that has no version
	}
	if o.outcome == ok && o.value > 0 {
		d.held = *o
		d.held.version = resp.Header.Get("ETag")
		// The tag is opaque, but reading it lets it be compared with the other drivers' versions.
		_, err = fmt.Sscanf(d.held.version, `"%x"`, &o.version)
	}
	return err
}

// broken says what a failed connection means for a write.
func broken(err error) outcome {
	if failure := new(net.OpError); errors.As(err, &failure) && failure.Op == "dial" {
		return refused
	}
	return unknown
}

// redisDriver stays with one server until that fails it.
type redisDriver struct {
	*site
	conn  *redis.Client
	shown string // the token
}

func (d *redisDriver) call(ctx context.Context, o *op) (err error) {
	o.driver = "redis"
	if d.conn == nil {
		d.shown = d.token()
		d.conn = redis.NewClient(&redis.Options{Addr: anyOf(d.resp()), Password: d.shown, TLSConfig: d.tls,
			MaxRetries: -1, DialerRetries: 1, PoolSize: 1, ContextTimeoutEnabled: true, DialTimeout: max(time.Second, d.timeout-time.Second)})
	}
	switch o.kind {
	case put:
		err = d.conn.Set(ctx, o.name, encode(o.name, o.value), 0).Err()
	case del:
		err = d.conn.Del(ctx, o.name).Err()
	default:
		var data []byte
		if data, err = d.conn.Get(ctx, o.name).Bytes(); err == nil {
			o.value = decode(o.name, data)
		}
	}
	if err == nil || err == redis.Nil {
		o.outcome = ok
		return nil
	}
	d.Close()
	var answer redis.Error
	switch {
	case !errors.As(err, &answer):
		o.outcome = broken(err)
	case strings.HasPrefix(answer.Error(), "UNAVAILABLE"), strings.HasPrefix(answer.Error(), "NOAUTH") && d.shown != d.token():
		o.outcome = refused
	case !strings.HasPrefix(answer.Error(), "UNKNOWN"):
		return err
	}
	return nil
}

func (d *redisDriver) Close() {
	if d.conn != nil {
		d.conn.Close()
		d.conn = nil
	}
}

type commandDriver struct{ *site }

func (d commandDriver) call(ctx context.Context, o *op) error {
	o.driver = "command"
	cmd := d.command(context.WithoutCancel(ctx), string(o.kind), o.name, "--timeout", "2s")
	cmd.Stdin = bytes.NewReader(encode(o.name, o.value))
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	data, err := cmd.Output()
	switch cmd.ProcessState.ExitCode() {
	case 0:
		if o.outcome = ok; o.kind == get {
			o.value = decode(o.name, data)
		}
	case 2:
		o.outcome = ok
	case 3:
		o.outcome = refused
	case 4:
	default:
		return fmt.Errorf("%w: %s", err, &complaint)
	}
	return nil
}

func anyOf[T any](all []T) T { return all[rand.IntN(len(all))] }
