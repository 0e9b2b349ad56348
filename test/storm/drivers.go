//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/client"
)

// A driver makes one call, never resends it without its key, and fills in its outcome.
type driver interface {
	do(ctx context.Context, o *op)
}

func (r *run) loadCredentials() {
	if r.TLS {
		ca, _ := os.ReadFile(r.dir + "/creds/ca.pem")
		token, _ := os.ReadFile(r.dir + "/creds/admin.token")
		r.tls, r.token = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost"}, strings.TrimSpace(string(token))
		r.tls.RootCAs.AppendCertsFromPEM(ca)
	}
	r.web = &http.Client{Transport: &http.Transport{TLSClientConfig: r.tls, MaxIdleConnsPerHost: 16}}
}

type native struct {
	*client.Client
	name string
}

func (r *run) dial(name, region string, opts ...client.Option) *native {
	if opts = append(opts, client.WithRegion(region), client.WithWarnings(func(string) {})); r.TLS {
		opts = append([]client.Option{client.WithCAFile(r.dir + "/creds/ca.pem"), client.WithToken(r.token)}, opts...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := client.Dial(ctx, stableName, opts...)
	if err != nil {
		panic(err)
	}
	return &native{c.Space(r.space()), "go-" + name + "-" + region}
}

func (n *native) do(ctx context.Context, o *op) {
	var opts []client.WriteOption
	if o.TTL > 0 {
		opts = append(opts, client.TTL(o.TTL))
	}
	if version, _ := hex.DecodeString(o.ifVersion); o.Kind == swap || o.Kind == remove {
		opts = append(opts, client.IfVersion(version))
	} else if o.Kind == create {
		opts = append(opts, client.IfAbsent())
	}
	var err error
	var object client.Object
	switch o.Client = n.name; o.Kind {
	case get:
		if object, err = n.Get(ctx, o.Key); err == nil {
			o.saw(object.Value)
		}
	case put, swap, create:
		object.Version, err = n.Put(ctx, o.Key, makeValue(o.Key, o.Value), opts...)
	case del, remove:
		err = n.Delete(ctx, o.Key, opts...)
	case add:
		o.Seen, err = n.Add(ctx, o.Key, o.Value)
	}
	lost, isConflict := errors.AsType[*client.ConditionError](err)
	switch {
	case err == nil, errors.Is(err, client.ErrNotFound):
		o.Outcome = ok
	case isConflict:
		if o.Outcome, object = conflict, lost.Current; lost.Found {
			o.saw(object.Value)
		}
	case errors.Is(err, client.ErrUnknown):
		o.Outcome, o.Error = unknown, err.Error()
	case errors.Is(err, client.ErrUnavailable):
		o.Outcome, o.Error = refused, err.Error()
	default:
		o.Outcome, o.Error = invalid, err.Error()
	}
	o.Version = hex.EncodeToString(object.Version)
}

func (r *run) url(s *server) string {
	return map[bool]string{false: "http://", true: "https://"}[r.TLS] + s.ip + ":7480"
}

func (r *run) request(ctx context.Context, s *server, method, path string, header http.Header, body []byte) (*http.Response, []byte, error) {
	req, _ := http.NewRequestWithContext(ctx, method, r.url(s)+path, bytes.NewReader(body))
	if header != nil {
		req.Header = header
	}
	if r.TLS && req.Header.Get("Authorization") == "" {
		req.Header.Set("Authorization", "Bearer "+r.token)
	}
	res, err := r.web.Do(req)
	if err != nil {
		return nil, nil, err
	}
	defer res.Body.Close()
	body, err = io.ReadAll(res.Body)
	return res, body, err
}

// web and redis use whichever server they are given, even one that is cut off or leaving.
type web struct {
	*run
	server func() *server
	keyed  bool // its writes have an Idempotency-Key
}

// write makes a request. With a key, it repeats that at any servers until it has an answer, and then sometimes once more.
func (w *web) write(ctx context.Context, method, path string, header http.Header, body []byte) (by string, res *http.Response, answer []byte, err error) {
	s := w.server()
	if !w.keyed || method == http.MethodGet {
		res, answer, err = w.request(ctx, s, method, path, header, body)
		return "http-" + s.name, res, answer, err
	}
	header.Set("Idempotency-Key", fmt.Sprint(rand.Uint64()))
	attempt := func() (*http.Response, []byte, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(100+rand.IntN(3000))*time.Millisecond)
		defer cancel()
		return w.request(ctx, w.server(), method, path, header.Clone(), body)
	}
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		res, answer, err = attempt()
		if outcome := outcomeOf(res, err); outcome == unknown || outcome == refused {
			continue
		} else if bytes.Contains(answer, []byte(`"not_applied"`)) {
			res.StatusCode = http.StatusServiceUnavailable // which is what this 409 means
		} else if outcome == ok && rand.IntN(3) == 0 {
			if second, text, err := attempt(); err == nil && second.StatusCode < 500 {
				if w.count("keys", 1); second.StatusCode != res.StatusCode || !bytes.Equal(text, answer) {
					w.broken("keys", "%s %s gave %s %q, and its repeat %s %q", method, path, res.Status, answer, second.Status, text)
				}
			}
		}
		return "keyed", res, answer, nil
	}
	return "keyed", nil, nil, ctx.Err()
}

func outcomeOf(res *http.Response, err error) string {
	if dial, is := errors.AsType[*net.OpError](err); is && dial.Op == "dial" {
		return refused
	} else if err != nil {
		return unknown
	}
	return cmp.Or(map[int]string{200: ok, 204: ok, 404: ok, 412: conflict, 503: refused, 504: unknown}[res.StatusCode], invalid)
}

func (w *web) do(ctx context.Context, o *op) {
	method, path, header, body := http.MethodGet, "/v1/objects/"+o.Key, http.Header{}, []byte(nil)
	if w.space() == homeSpace {
		path = "/v1/spaces/" + homeSpace + "/objects/" + o.Key
	}
	switch o.Kind {
	case put, swap, create:
		method, body = http.MethodPut, makeValue(o.Key, o.Value)
	case del, remove:
		method = http.MethodDelete
	case add:
		method, path = http.MethodPost, fmt.Sprint(path, "?add=", o.Value)
	}
	if o.Kind == swap || o.Kind == remove {
		header.Set("If-Match", `"`+o.ifVersion+`"`)
	} else if o.Kind == create {
		header.Set("If-None-Match", "*")
	}
	if o.TTL > 0 {
		path += "?ttl=" + o.TTL.String()
	}
	by, res, body, err := w.write(ctx, method, path, header, body)
	if o.Client, o.Outcome = by, outcomeOf(res, err); err != nil {
		o.Error = err.Error()
		return
	}
	switch res.StatusCode {
	case 200:
		o.saw(body)
	case 204, 404:
	case 412:
		var current struct {
			Found *bool
			Value []byte `json:"value_base64"`
		}
		if json.Unmarshal(body, &current); current.Found == nil && w.keyed { // a repeat's answer may lack the object
			o.Outcome = refused
		} else if current.Found != nil && *current.Found {
			o.saw(current.Value)
		}
	default:
		o.Error = res.Status + string(body)
	}
	if o.Kind != del && (o.Seen != absent || o.Outcome == ok && o.Kind != get && o.Kind != remove) {
		o.Version = strings.Trim(res.Header.Get("ETag"), `"`)
	}
}

type redis struct {
	*run
	server func() *server
	name   string
	conn   net.Conn
	in     *bufio.Reader
}

func (d *redis) do(ctx context.Context, o *op) { d.pipeline(ctx, []*op{o}) }

func (d *redis) pipeline(ctx context.Context, ops []*op) {
	var err error
	var out []byte
	greetings, lost := 0, unknown
	if d.conn == nil {
		s := d.server()
		d.name = "redis-" + s.name
		if d.conn, err = (&net.Dialer{Timeout: time.Second}).Dial("tcp", s.ip+":6380"); err != nil {
			lost = refused
		} else if d.TLS {
			d.conn, out = tls.Client(d.conn, d.tls), encode(out, "AUTH", d.token)
			greetings++
		}
		if d.in = bufio.NewReader(d.conn); err == nil && d.space() == homeSpace { // awaited, or a refusal would leave the calls in the default space
			if err = d.send(ctx, encode(out, "SELECT", "1"), greetings+1); err != nil {
				lost = refused
			}
			out, greetings = nil, 0
		}
	}
	if err == nil {
		for _, o := range ops {
			out = encode(out, command(o)...)
		}
		err = d.send(ctx, out, greetings)
	}
	for _, o := range ops {
		if o.Client = d.name; err == nil {
			err = d.reply(o)
		}
		if o.End = d.now(); err != nil {
			o.Outcome, o.Error = lost, err.Error()
		}
	}
	if err != nil || rand.IntN(100) == 0 {
		d.hangUp()
	}
}

// send writes commands, and requires OK of the first few.
func (d *redis) send(ctx context.Context, out []byte, greetings int) error {
	deadline, _ := ctx.Deadline()
	d.conn.SetDeadline(deadline)
	_, err := d.conn.Write(out)
	for ; err == nil && greetings > 0; greetings-- {
		var line string
		if line, err = d.in.ReadString('\n'); err == nil && line != "+OK\r\n" {
			err = errors.New(line)
		}
	}
	return err
}

func command(o *op) []string {
	set, old := []string{"SET", o.Key, string(makeValue(o.Key, o.Value))}, string(makeValue(o.Key, o.If))
	if o.TTL > 0 {
		set = append(set, "PX", fmt.Sprint(o.TTL.Milliseconds()))
	}
	return map[kind][]string{get: {"GET", o.Key}, put: set, del: {"DEL", o.Key}, add: {"INCRBY", o.Key, fmt.Sprint(o.Value)},
		swap: append(set[:len(set):len(set)], "IFEQ", old, "GET"), create: append(set[:len(set):len(set)], "NX", "GET")}[o.Kind]
}

func encode(out []byte, words ...string) []byte {
	out = fmt.Appendf(out, "*%d\r\n", len(words))
	for _, w := range words {
		out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(w), w)
	}
	return out
}

func (d *redis) reply(o *op) error {
	line, err := d.in.ReadString('\n')
	if err != nil {
		return err
	}
	n, _ := strconv.ParseInt(strings.TrimSpace(line[1:]), 10, 64)
	switch o.Outcome = ok; {
	case strings.HasPrefix(line, "-UNAVAILABLE"):
		o.Outcome, o.Error = refused, line
	case strings.HasPrefix(line, "-UNKNOWN"):
		o.Outcome, o.Error = unknown, line
	case line[0] == '-':
		o.Outcome, o.Error = invalid, line
	case line[0] == ':' && o.Kind == add:
		o.Seen = n
	case line[0] == '$' && n >= 0:
		value := make([]byte, n+2)
		if _, err := io.ReadFull(d.in, value); err != nil {
			return err
		}
		o.saw(value[:n])
	}
	if o.Outcome == ok && (o.Kind == swap || o.Kind == create) && o.Seen != o.If {
		o.Outcome = conflict
	}
	return nil
}
