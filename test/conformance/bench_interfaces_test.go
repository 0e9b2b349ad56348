package conformance

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/client"
)

// access is the features of one interface, for BenchmarkFeatures. Those that it lacks are nil.
// A call that reads many objects returns how many it found.
type access struct {
	get      func(name string) (value []byte, err error)
	put      func(name string, value []byte, ttl time.Duration) (version string, err error)
	swap     func(name, version string, old, value []byte) (next string, err error)
	add      func(name string) (total int64, err error)
	remove   func(name string) error
	getMany  func(names []string) (int, error)
	getPlace func(prefix string) (int, error)
	list     func(prefix string) (int, error)
	// watch returns once the watch has begun. Its function waits for a change.
	watch func(name string) (changed func() error)
	transactions
}

var interfaces = []struct {
	name string
	open func(*testing.B, *site) access
}{
	{"go", openGo},
	{"typescript", languages[1].open},
	{"csharp", languages[2].open},
	{"redis", openRedis},
	{"http", openHTTP},
	{"cli", openCommandLine},
}

func openGo(b *testing.B, s *site) access {
	ctx, db := b.Context(), s.dial(b)
	put := func(name string, value []byte, opts ...client.WriteOption) (string, error) {
		version, err := db.Put(ctx, name, value, opts...)
		return string(version), err
	}
	return access{
		get: func(name string) ([]byte, error) {
			object, err := db.Get(ctx, name)
			return object.Value, err
		},
		put: func(name string, value []byte, ttl time.Duration) (string, error) {
			if ttl > 0 {
				return put(name, value, client.TTL(ttl))
			}
			return put(name, value)
		},
		swap: func(name, version string, _, value []byte) (string, error) {
			return put(name, value, client.IfVersion(client.Version(version)))
		},
		add:    func(name string) (int64, error) { return db.Add(ctx, name, 1) },
		remove: func(name string) error { return db.Delete(ctx, name) },
		getMany: func(names []string) (int, error) {
			objects, err := db.GetMany(ctx, names...)
			return len(objects), err
		},
		getPlace: func(prefix string) (int, error) {
			objects, err := db.GetPlace(ctx, prefix)
			return len(objects), err
		},
		list: func(prefix string) (n int, err error) {
			for _, err = range db.List(ctx, prefix) {
				n++
			}
			return n, err
		},
		watch:        func(name string) func() error { return followEvents(b, db.Watch(ctx, name)) },
		transactions: goTransactions(b, db.Space(benchSpace)),
	}
}

// followEvents skips the first event. Its function waits for the next.
func followEvents[T any](b *testing.B, events iter.Seq2[T, error]) func() error {
	errs := make(chan error, 1)
	go func() {
		for _, err := range events {
			errs <- err
		}
	}()
	check(b, <-errs)
	return func() error { return <-errs }
}

func (c *call) expect(status string) (answer, error) {
	a := c.next()
	if a.status != status {
		return a, errors.New(a.String())
	}
	return a, nil
}

func (c *call) follow() func() error {
	c.want("event")
	return func() error { return errorOf(c.expect("event")) }
}

func (l *language) open(b *testing.B, s *site) access {
	l.prepare(b)
	d := l.trusting(b, s.ca).connect(l.target("https", s.server), "ca_file="+s.ca, "token_file="+s.tokenFile)
	do := func(verb, name string, args ...string) (answer, error) {
		return d.send(verb, append(args, "name="+name)...).expect("ok")
	}
	put := func(name string, content []byte, args ...string) (string, error) {
		a, err := do("put", name, append(args, value(string(content)))...)
		return a.Get("version"), err
	}
	count := func(verb, name string) (int, error) {
		a, err := do(verb, name)
		return len(a.Values), err
	}
	all := access{
		get: func(name string) ([]byte, error) {
			a, err := do("get", name)
			content, _ := hex.DecodeString(a.Get("value"))
			return content, err
		},
		put: func(name string, value []byte, ttl time.Duration) (string, error) {
			if ttl > 0 {
				return put(name, value, fmt.Sprint("ttl=", ttl.Milliseconds()))
			}
			return put(name, value)
		},
		swap: func(name, version string, _, value []byte) (string, error) {
			return put(name, value, "if_version="+version)
		},
		add: func(name string) (int64, error) {
			a, err := do("add", name, "delta=1")
			return parseTotal([]byte(a.Get("total")), err)
		},
		remove:       func(name string) error { return errorOf(do("delete", name)) },
		getPlace:     func(prefix string) (int, error) { return count("get_place", prefix) },
		watch:        func(name string) func() error { return d.send("watch", "name="+name).follow() },
		transactions: d.transactions(),
	}
	if l.name != "csharp" {
		all.getMany = func(names []string) (int, error) { return count("get_many", strings.Join(names, ",")) }
		all.list = func(prefix string) (int, error) { return count("list", prefix) }
	}
	return all
}

func openRedis(b *testing.B, s *site) access {
	dial := func(database int) *redis.Client {
		r := redis.NewClient(&redis.Options{
			Addr: s.server.RESP, DB: database, Password: s.token, TLSConfig: must(s.TLS())(b), PoolSize: callers, MaxRetries: -1, ReadTimeout: waitLimit,
		})
		b.Cleanup(func() { r.Close() })
		return r
	}
	ctx, r := b.Context(), dial(0)
	return access{
		get: func(name string) ([]byte, error) { return r.Get(ctx, name).Bytes() },
		put: func(name string, value []byte, ttl time.Duration) (string, error) {
			return "", r.Set(ctx, name, value, ttl).Err()
		},
		swap: func(name, _ string, old, value []byte) (string, error) {
			return "", r.Do(ctx, "SET", name, value, "IFEQ", old).Err()
		},
		add:     func(name string) (int64, error) { return r.Incr(ctx, name).Result() },
		remove:  func(name string) error { return r.Del(ctx, name).Err() },
		getMany: func(names []string) (int, error) { return countValues(r.MGet(ctx, names...).Result()) },
		list: func(prefix string) (n int, err error) {
			for cursor := uint64(0); ; {
				var names []string
				names, cursor, err = r.Scan(ctx, cursor, prefix+"*", 0).Result()
				if n += len(names); err != nil || cursor == 0 {
					return n, err
				}
			}
		},
		watch: func(name string) func() error {
			subscription := r.Subscribe(ctx, "__keyspace@0__:"+name)
			b.Cleanup(func() { subscription.Close() })
			must(subscription.Receive(ctx))(b)
			return func() error { return errorOf(subscription.ReceiveMessage(ctx)) }
		},
		transactions: redisTransactions(b, dial(s.database)),
	}
}

func countValues(values []any, err error) (int, error) {
	return len(slices.DeleteFunc(values, func(v any) bool { return v == nil })), err
}

type webCaller struct {
	*site
	b      *testing.B
	client *http.Client
}

func (w webCaller) send(method, path string, header http.Header, body []byte) (*http.Response, error) {
	req := must(http.NewRequestWithContext(w.b.Context(), method, "https://"+w.server.HTTP+"/v1/"+path, bytes.NewReader(body)))(w.b)
	req.Header = header
	header.Set("Authorization", "Bearer "+w.token)
	return w.client.Do(req)
}

func (w webCaller) do(method, path string, header http.Header, body []byte) (content []byte, version string, err error) {
	res, err := w.send(method, path, header, body)
	if err != nil {
		return nil, "", err
	}
	defer res.Body.Close()
	if content, err = io.ReadAll(res.Body); res.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %.200s", res.Status, content)
	}
	return content, res.Header.Get("ETag"), err
}

func (w webCaller) read(method, path string, body ...byte) ([]byte, error) {
	content, _, err := w.do(method, path, http.Header{}, body)
	return content, err
}

func (w webCaller) follow(path string) func() error {
	return followLines(w.b, must(w.send("GET", path, http.Header{"Accept": {"text/event-stream"}}, nil))(w.b).Body, "data:")
}

func openHTTP(b *testing.B, s *site) access {
	w := webCaller{s, b, &http.Client{Transport: &http.Transport{TLSClientConfig: must(s.TLS())(b), MaxIdleConnsPerHost: callers}}}
	b.Cleanup(w.client.CloseIdleConnections)
	do, read := w.do, w.read
	put := func(name string, header http.Header, value []byte) (string, error) {
		_, version, err := do("PUT", "objects/"+name, header, value)
		return version, err
	}
	return access{
		get: func(name string) ([]byte, error) { return read("GET", "objects/"+name) },
		put: func(name string, value []byte, ttl time.Duration) (string, error) {
			if ttl > 0 {
				name += fmt.Sprint("?ttl=", ttl.Seconds())
			}
			return put(name, http.Header{}, value)
		},
		swap: func(name, version string, _, value []byte) (string, error) {
			return put(name, http.Header{"If-Match": {version}}, value)
		},
		add:    func(name string) (int64, error) { return parseTotal(read("POST", "objects/"+name+"?add=1")) },
		remove: func(name string) error { return errorOf(read("DELETE", "objects/"+name)) },
		getPlace: func(prefix string) (int, error) {
			content, err := read("GET", "places/"+prefix)
			return bytes.Count(content, []byte(prefix)), err
		},
		list: func(prefix string) (n int, err error) {
			for query := (url.Values{"prefix": {prefix}, "limit": {"50000"}}); ; {
				var page client.Page
				content, err := read("GET", "objects?"+query.Encode())
				err = errors.Join(err, json.Unmarshal(content, &page))
				if n += len(page.Names); err != nil || page.Cursor == "" {
					return n, err
				}
				query.Set("cursor", page.Cursor)
			}
		},
		watch:        func(name string) func() error { return w.follow("objects/" + name) },
		transactions: w.transactions(),
	}
}

func openCommandLine(b *testing.B, s *site) access {
	do := func(input []byte, args ...string) ([]byte, error) { return s.run(b.Context(), input, args...) }
	put := func(name string, value []byte, flags ...string) (string, error) {
		var written struct{ Version string }
		out, err := do(value, append([]string{"put", name, "--json"}, flags...)...)
		err = errors.Join(err, json.Unmarshal(out, &written))
		return written.Version, err
	}
	count := func(prefix string, args ...string) (int, error) {
		out, err := do(nil, append(args, prefix)...)
		return bytes.Count(out, []byte(prefix)), err
	}
	return access{
		get: func(name string) ([]byte, error) { return do(nil, "get", name) },
		put: func(name string, value []byte, ttl time.Duration) (string, error) {
			if ttl > 0 {
				return put(name, value, "--ttl", ttl.String())
			}
			return put(name, value)
		},
		swap: func(name, version string, _, value []byte) (string, error) {
			return put(name, value, "--if-version", version)
		},
		add:          func(name string) (int64, error) { return parseTotal(do(nil, "add", name, "1")) },
		remove:       func(name string) error { return errorOf(do(nil, "delete", name)) },
		getPlace:     func(prefix string) (int, error) { return count(prefix, "get", "--place") },
		list:         func(prefix string) (int, error) { return count(prefix, "list") },
		watch:        func(name string) func() error { return s.follow(b, "watch", name) },
		transactions: commandLineTransactions(b, s),
	}
}

func (s *site) follow(b *testing.B, args ...string) func() error {
	cmd := s.command(b.Context(), append(args, "--json")...)
	out := must(cmd.StdoutPipe())(b)
	check(b, cmd.Start())
	b.Cleanup(func() { cmd.Wait() })
	return followLines(b, out, "{")
}

func (s *site) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, s.binary, append(args, "--addr", s.server.Address, "--ca", s.ca, "--token-file", s.tokenFile)...)
}

func (s *site) run(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	cmd := s.command(ctx, args...)
	cmd.Stdin = bytes.NewReader(input)
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s", err, exit.Stderr)
	}
	return out, err
}

// followLines skips the first line that starts with prefix. Its function waits for the next.
func followLines(b *testing.B, stream io.Reader, prefix string) func() error {
	lines := bufio.NewReader(stream)
	next := func() error {
		for {
			if line, err := lines.ReadString('\n'); err != nil || strings.HasPrefix(line, prefix) {
				return err
			}
		}
	}
	check(b, next())
	return next
}

func parseTotal(text []byte, err error) (int64, error) {
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64)
}
