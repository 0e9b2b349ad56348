package conformance

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/client"
)

const benchSpace = "market"

// transactions is the features that an interface has in benchSpace. Those that it lacks are nil.
type transactions struct {
	commit   func(counter, name string, value []byte) (total int64, err error) // adds 1, and puts
	snapshot func(counter, name string) (found int, err error)
	append   func(log string, value []byte) (number int64, err error)
	// follow returns once it has had the first entry. Its function waits for the next.
	follow func(log string) (next func() error)
}

func (s *site) timeTransactions(b *testing.B, a transactions, width int) {
	sizes := []int{smallSize, bigSize}
	s.timeEach(b, "commit", sizes, width, func(_ *testing.B, name string, content []byte) func() error {
		return counting(0, func() (int64, error) { return a.commit("{"+name+"}gold", "{"+name+"}bag", content) })
	})
	s.timeEach(b, "snapshot", sizes, width, func(b *testing.B, name string, content []byte) func() error {
		must(a.commit("{"+name+"}gold", "{"+name+"}bag", content))(b)
		return func() error {
			found, err := a.snapshot("{"+name+"}gold", "{"+name+"}bag")
			return agree(found, 2, err)
		}
	})
	if a.append == nil {
		return
	}
	s.timeEach(b, "append_until_followed", sizes, width, func(b *testing.B, name string, content []byte) func() error {
		first, next := must(a.append(name, content))(b), a.follow(name)
		return counting(first, func() (int64, error) {
			number, err := a.append(name, content)
			if err != nil {
				return 0, err
			}
			return number, next()
		})
	})
}

func goTransactions(b *testing.B, db *client.Client) transactions {
	ctx := b.Context()
	return transactions{
		commit: func(counter, name string, value []byte) (int64, error) {
			done, err := db.Commit(ctx, client.Add(counter, 1), client.Put(name, value))
			return onlyTotal(done.Totals, err)
		},
		snapshot: func(counter, name string) (int, error) {
			objects, err := db.Snapshot(ctx, counter, name)
			return len(objects), err
		},
		append: func(log string, value []byte) (int64, error) { return db.Append(ctx, log, value) },
		follow: func(log string) func() error { return followEvents(b, db.Follow(ctx, log, 0)) },
	}
}

func (d *driver) transactions() transactions {
	const in = "space=" + benchSpace
	return transactions{
		commit: func(counter, name string, content []byte) (int64, error) {
			a, err := d.send("commit", append(steps("add delta=1 name="+counter, "put name="+name+" "+value(string(content))), in)...).expect("ok")
			return parseTotal([]byte(a.Get("totals")), err)
		},
		snapshot: func(counter, name string) (int, error) {
			a, err := d.send("snapshot", "name="+counter+","+name, in).expect("ok")
			return len(a.Values), err
		},
		append: func(log string, content []byte) (int64, error) {
			a, err := d.send("log_append", "name="+log, value(string(content)), in).expect("ok")
			return parseTotal([]byte(a.Get("number")), err)
		},
		follow: func(log string) func() error { return d.send("follow", "name="+log, "after=0", in).follow() },
	}
}

func redisTransactions(b *testing.B, r *redis.Client) transactions {
	ctx := b.Context()
	return transactions{
		commit: func(counter, name string, value []byte) (int64, error) {
			multi := r.TxPipeline()
			total := multi.Incr(ctx, counter)
			multi.Set(ctx, name, value, 0)
			_, err := multi.Exec(ctx)
			return total.Val(), err
		},
		snapshot: func(counter, name string) (int, error) { return countValues(r.MGet(ctx, counter, name).Result()) },
	}
}

func (w webCaller) transactions() transactions {
	const in = "spaces/" + benchSpace + "/"
	return transactions{
		commit: func(counter, name string, value []byte) (int64, error) {
			out, _, err := w.do("POST", in+"commit", http.Header{"Content-Type": {"application/json"}}, commitJSON(counter, name, value))
			return totalInJSON(out, err)
		},
		snapshot: func(counter, name string) (int, error) {
			return objectsInJSON(w.read("GET", in+"snapshot?"+url.Values{"name": {counter, name}}.Encode()))
		},
		append: func(log string, value []byte) (int64, error) {
			return parseTotal(w.read("POST", in+"logs/"+log, value...))
		},
		follow: func(log string) func() error { return w.follow(in + "logs/" + log + "?after=0") },
	}
}

func commandLineTransactions(b *testing.B, s *site) transactions {
	do := func(input []byte, args ...string) ([]byte, error) {
		return s.run(b.Context(), input, append(args, "--space", benchSpace)...)
	}
	return transactions{
		commit: func(counter, name string, value []byte) (int64, error) {
			return totalInJSON(do(commitJSON(counter, name, value), "commit"))
		},
		snapshot: func(counter, name string) (int, error) {
			return objectsInJSON(do(nil, "snapshot", counter, name, "--json"))
		},
		append: func(log string, value []byte) (int64, error) { return parseTotal(do(value, "append", log)) },
		follow: func(log string) func() error { return s.follow(b, "follow", log, "--space", benchSpace) },
	}
}

func commitJSON(counter, name string, value []byte) []byte {
	return fmt.Appendf(nil, `{"steps": [{"op": "add", "name": %q, "delta": 1}, {"op": "put", "name": %q, "value": "%s"}]}`, counter, name, value)
}

func totalInJSON(text []byte, err error) (int64, error) {
	var done struct{ Totals []int64 }
	err = errors.Join(err, json.Unmarshal(text, &done))
	return onlyTotal(done.Totals, err)
}

func objectsInJSON(text []byte, err error) (int, error) {
	return bytes.Count(text, []byte(`"value"`)), err
}

func onlyTotal(totals []int64, err error) (int64, error) {
	if err = agree(len(totals), 1, err); err != nil {
		return 0, err
	}
	return totals[0], nil
}
