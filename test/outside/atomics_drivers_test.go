package outside

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/client"
)

// A stepper is a driver for the calls of atomics. Its error is an answer that the documents don't allow.
type stepper interface {
	step(ctx context.Context, s *step) error
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func number(data []byte) int64 {
	n, err := strconv.ParseInt(strings.TrimSpace(string(data)), 10, 64)
	if err != nil || n <= 0 {
		return garbled
	}
	return n
}

func (d *nativeDriver) step(ctx context.Context, s *step) (err error) {
	s.driver = "native"
	var opts []client.WriteOption
	switch {
	case s.kind == get:
	case s.match != "":
		opts = append(opts, client.IfVersion(client.Version(s.match)))
	case s.expect == absent:
		opts = append(opts, client.IfAbsent())
	case s.expect == present:
		opts = append(opts, client.IfPresent())
	}
	if s.ttl != 0 {
		opts = append(opts, client.TTL(s.ttl))
	}
	var object client.Object
	switch s.kind {
	case put:
		object.Version, err = d.Put(ctx, s.name, decimal(s.value), opts...)
	case del:
		err = d.Delete(ctx, s.name, opts...)
	case add:
		s.value, err = d.Add(ctx, s.name, s.delta)
	default:
		if object, err = d.Get(ctx, s.name); err == nil {
			s.value = number(object.Value)
		}
	}
	var lost *client.ConditionError
	switch {
	case err == nil, errors.Is(err, client.ErrNotFound) && s.kind == get:
		s.outcome, s.version = ok, string(object.Version)
	case errors.As(err, &lost):
		if s.outcome, s.found = rejected, absent; lost.Found {
			s.found, s.version = number(lost.Current.Value), string(lost.Current.Version)
		}
	case errors.Is(err, client.ErrUnavailable):
		s.outcome = refused
	case !errors.Is(err, client.ErrUnknown):
		return err
	}
	return nil
}

func (d *httpDriver) step(ctx context.Context, s *step) error {
	s.driver = "http"
	method, query, body := strings.ToUpper(string(s.kind)), url.Values{}, []byte(nil)
	if s.kind == put {
		body = decimal(s.value)
	} else if s.kind == add {
		method, query["add"] = http.MethodPost, []string{fmt.Sprint(s.delta)}
	}
	if s.ttl != 0 {
		query.Set("ttl", s.ttl.String())
	}
	target := url.URL{Scheme: "http", Host: anyOf(d.http()), Path: "/v1/objects/" + s.name, RawQuery: query.Encode()}
	if d.tls != nil {
		target.Scheme = "https"
	}
	req, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	if d.tls != nil {
		req.Header.Set("Authorization", "Bearer "+d.token())
	}
	switch {
	case s.kind == get:
	case s.match != "":
		req.Header.Set("If-Match", fmt.Sprintf(`"%x"`, s.match))
	case s.expect == absent:
		req.Header.Set("If-None-Match", "*")
	case s.expect == present:
		req.Header.Set("If-Match", "*")
	}
	resp, err := d.web.Do(req)
	if err == nil {
		defer resp.Body.Close()
		body, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		s.outcome = broken(err)
		return nil
	}
	version, _ := hex.DecodeString(strings.Trim(resp.Header.Get("ETag"), `"`)) // a bad one fails the check of versions
	switch s.version = string(version); resp.StatusCode {
	case http.StatusOK:
		s.outcome, s.value = ok, number(body)
	case http.StatusNoContent, http.StatusNotFound:
		s.outcome = ok
	case http.StatusPreconditionFailed:
		var current struct {
			Found bool
			Value []byte `json:"value_base64"`
		}
		err = json.Unmarshal(body, &current)
		if s.outcome, s.found = rejected, absent; current.Found {
			s.found = number(current.Value)
		}
	case http.StatusServiceUnavailable:
		s.outcome = refused
	case http.StatusGatewayTimeout:
	default:
		return fmt.Errorf("%s: %s", resp.Status, body)
	}
	return err
}

// Redis compares values rather than versions, which comes to the same here.
func (d *redisDriver) step(ctx context.Context, s *step) error {
	s.driver = "redis"
	d.connect()
	args := []any{"SET", s.name, s.value}
	switch {
	case s.kind == get:
		args = []any{"GET", s.name}
	case s.kind == add:
		args = []any{"INCRBY", s.name, s.delta}
	case s.kind == del && s.match != "":
		args = []any{"DELEX", s.name, "IFEQ", s.expect}
	case s.kind == del:
		args = []any{"DEL", s.name}
	case s.match != "":
		args = append(args, "IFEQ", s.expect)
	case s.expect == absent:
		args = append(args, "NX")
	case s.expect == present:
		args = append(args, "XX")
	}
	if s.ttl != 0 {
		args = append(args, "PX", s.ttl.Milliseconds())
	}
	exchanges := s.kind == put && s.expect == always && s.value>>42%2 == 0
	if exchanges {
		args = append(args, "GET")
	}
	reply, err := d.conn.Do(ctx, args...).Result()
	if err != nil && err != redis.Nil {
		s.outcome, err = d.failed(err)
		return err
	}
	var n int64
	if s.outcome = ok; err == nil {
		n = number(fmt.Append(nil, reply))
	}
	switch {
	case s.kind == get, s.kind == add:
		s.value = n
	case exchanges:
		s.found = n
	case s.kind == del && reply == int64(0) && s.match == "":
		s.found = absent
	case err == redis.Nil, s.kind == del && reply == int64(0):
		s.outcome = rejected
	}
	return nil
}

// The command line has no put-if-present.
func (d commandDriver) step(ctx context.Context, s *step) error {
	s.driver = "command"
	args := []string{string(s.kind), s.name, "--timeout", "2s"}
	switch {
	case s.kind == put:
		args = append(args, fmt.Sprint(s.value))
	case s.kind == add:
		args = append(args, fmt.Sprint(s.delta))
	}
	switch {
	case s.kind == get:
	case s.match != "":
		args = append(args, "--if-version", fmt.Sprintf("%x", s.match))
	case s.expect == absent:
		args = append(args, "--if-absent")
	default:
		s.expect = always
	}
	if s.ttl != 0 {
		args = append(args, "--ttl", s.ttl.String())
	}
	cmd := d.command(context.WithoutCancel(ctx), args...)
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	switch code := cmd.ProcessState.ExitCode(); {
	case code == 0 && (s.kind == get || s.kind == add):
		s.outcome, s.value = ok, number(out)
	case code == 0, code == 2 && s.kind == get:
		s.outcome = ok
	case code == 3:
		s.outcome = refused
	case code == 7:
		s.outcome = rejected
	case code != 4:
		return fmt.Errorf("%w: %s", err, &complaint)
	}
	return nil
}

func (d *script) step(ctx context.Context, s *step) error {
	deadline, _ := ctx.Deadline()
	return d.beginStep(s, time.Until(deadline), map[string]any{})()
}

// beginStep makes a call, and returns a function that waits for its answer.
func (d *script) beginStep(s *step, limit time.Duration, options map[string]any) func() error {
	s.driver = d.language
	switch {
	case s.kind == get:
	case s.match != "":
		options["ifVersion"] = fmt.Sprintf("%x", s.match)
	case s.expect == absent:
		options["ifAbsent"] = true
	case s.expect == present:
		options["ifPresent"] = true
	}
	if s.ttl != 0 {
		options["ttlMs"] = s.ttl.Milliseconds()
	}
	wait := d.ask(d.numbers.Add(1), map[string]any{"kind": s.kind, "name": s.name, "ms": max(1, limit.Milliseconds()),
		"value": fmt.Sprint(max(s.value, s.delta)), "options": options})
	return func() error { return s.hear(wait()) }
}

func (s *step) hear(a answer) error {
	version, _ := hex.DecodeString(a.Version) // a bad one fails the check of versions
	var n int64
	if s.version = string(version); a.Value != "" {
		n = number([]byte(a.Value))
	}
	switch code := outcome(a.Code); {
	case a.Error == "":
		if s.outcome = ok; s.kind != put {
			s.value = n
		}
	case code == "condition_failed":
		s.outcome, s.found = rejected, n
	case code == refused, code == unknown:
		s.outcome = code
	default:
		return errors.New(a.Error)
	}
	return nil
}

// connect and failed are as in call.
func (d *redisDriver) connect() {
	if d.conn == nil {
		d.shown = d.token()
		d.conn = redis.NewClient(&redis.Options{Addr: anyOf(d.resp()), Password: d.shown, TLSConfig: d.tls,
			MaxRetries: -1, DialerRetries: 1, PoolSize: 1, ContextTimeoutEnabled: true, DialTimeout: time.Second})
	}
}

func (d *redisDriver) failed(err error) (outcome, error) {
	d.Close()
	var answer redis.Error
	switch {
	case !errors.As(err, &answer):
		return broken(err), nil
	case strings.HasPrefix(answer.Error(), "UNAVAILABLE"):
		return refused, nil
	case strings.HasPrefix(answer.Error(), "UNKNOWN"):
		return unknown, nil
	}
	return unknown, err
}
