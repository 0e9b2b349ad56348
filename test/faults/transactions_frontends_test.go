package faults

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/lab/cluster"
	"github.com/theseus-mem/theseus/internal/wait"
)

// tellers is a bank that is used through Redis and HTTP. Each transfer also adds 1 to a receipt
// of its own, so the receipts show which were applied, and how often.
type tellers struct {
	t *testing.T

	mu       sync.Mutex
	told     map[payment]error
	worked   map[string]int // by job
	appended map[int64]payment

	lastEvent string // the follower's own
	followed  []string
}

type payment struct{ from, to, amount, id int }

func (p payment) receipt() string { return fmt.Sprint("paid/{b}/", p.id) }

// counter is one server's two frontends.
type counter struct {
	redis *redis.Client
	url   string
}

var errNotApplied = errors.New("not applied")

func (b *tellers) paying(by func(context.Context, counter, payment) error) func(context.Context, counter) error {
	return func(ctx context.Context, at counter) error {
		pair := rand.Perm(bankAccounts)
		p := payment{pair[0], pair[1], 1 + rand.N(100), rand.Int()}
		err := by(ctx, at, p)
		if _, replied := errors.AsType[redis.Error](err); replied && !strings.HasPrefix(err.Error(), "UNKNOWN") {
			err = errors.Join(err, errNotApplied)
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.told[p] = err
		return err
	}
}

func payByMulti(ctx context.Context, at counter, p payment) error {
	tx := at.redis.TxPipeline()
	tx.DecrBy(ctx, account(p.from), int64(p.amount))
	tx.IncrBy(ctx, account(p.to), int64(p.amount))
	if p.id%2 == 0 {
		tx.Incr(ctx, p.receipt())
	} else {
		tx.Append(ctx, p.receipt(), "1") // which needs a read
	}
	_, err := tx.Exec(ctx)
	return err
}

func payByWatch(ctx context.Context, at counter, p payment) error {
	from, to := account(p.from), account(p.to)
	return at.redis.Watch(ctx, func(watching *redis.Tx) error {
		gold, err := watching.MGet(ctx, from, to).Result()
		if err == nil {
			tx := watching.TxPipeline()
			tx.MSet(ctx, from, goldOf(gold[0])-p.amount, to, goldOf(gold[1])+p.amount)
			tx.Incr(ctx, p.receipt())
			_, err = tx.Exec(ctx)
		}
		return err
	}, from, to)
}

func goldOf(value any) int {
	if text, ok := value.(*string); ok && text != nil {
		value = *text
	}
	n, _ := strconv.Atoi(fmt.Sprint(value))
	return n
}

func (at counter) post(ctx context.Context, path string, body, answer any) error {
	encoded, _ := json.Marshal(body)
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, at.url+path, strings.NewReader(string(encoded)))
	res, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	switch res.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(res.Body).Decode(answer)
	case http.StatusGatewayTimeout:
		return errors.New(res.Status)
	}
	return fmt.Errorf("%w: %s", errNotApplied, res.Status)
}

func (b *tellers) payByHTTP(ctx context.Context, at counter, p payment) error {
	var seen struct{ Objects []api.ObjectJSON }
	if err := at.post(ctx, "snapshot", map[string]any{"names": []string{account(p.from)}}, &seen); err != nil {
		return err
	}
	from := seen.Objects[0]
	debit := map[string]any{"op": "put", "name": from.Name, "value": fmt.Sprint(goldOf(from.Value) - p.amount), "if_absent": from.Absent}
	if !from.Absent {
		debit["if_version"] = from.Version
	}
	var done api.CommittedJSON
	if err := at.post(ctx, "commit", map[string]any{"steps": []map[string]any{
		{"op": "append", "name": "{b}", "value": p.receipt()}, debit,
		{"op": "add", "name": account(p.to), "delta": p.amount}, {"op": "add", "name": p.receipt(), "delta": 1},
	}}, &done); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.appended[done.Totals[0]] = p
	return nil
}

func (b *tellers) audit(ctx context.Context, at counter) error {
	var names []string
	for i := range bankAccounts {
		names = append(names, account(i))
	}
	var seen struct{ Objects []api.ObjectJSON }
	values, err := at.redis.MGet(ctx, names...).Result()
	err = errors.Join(err, at.post(ctx, "snapshot", map[string]any{"names": names}, &seen))
	byRedis, byHTTP := 0, 0
	for _, value := range values {
		byRedis += goldOf(value)
	}
	for _, o := range seen.Objects {
		byHTTP += goldOf(o.Value)
	}
	if byRedis != 0 || byHTTP != 0 {
		b.t.Errorf("the accounts add up to %d in an MGET, and to %d in a snapshot", byRedis, byHTTP)
	}
	return err
}

// follow does as an EventSource does, but changes its server after a while.
func (b *tellers) follow(ctx context.Context, at counter) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, at.url+"logs/{b}?after=0", nil)
	req.Header = http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {b.lastEvent}}
	res, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	event := map[string]string{}
	for lines := bufio.NewScanner(res.Body); lines.Scan(); {
		if field, value, _ := strings.Cut(lines.Text(), ": "); field != "" {
			event[field] = value
			continue
		}
		var entry api.EntryJSON
		if event["event"] == "cursor" {
			b.lastEvent = event["id"]
		} else if event["id"] != "" && json.Unmarshal([]byte(event["data"]), &entry) == nil {
			if b.lastEvent, b.followed = event["id"], append(b.followed, *entry.Value); entry.Number != int64(len(b.followed)) {
				b.t.Errorf("a follower's entry %d has the number %d", len(b.followed), entry.Number)
			}
		}
		clear(event)
	}
	return nil
}

func (b *tellers) awaitProgress() {
	b.mu.Lock()
	clear(b.worked)
	b.mu.Unlock()
	eventually(b.t, "every kind of call", func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		if min(b.worked["MULTI"], b.worked["WATCH"], b.worked["HTTP"], b.worked["audit"]) < 15 {
			return fmt.Errorf("only these have worked: %v", b.worked)
		}
		return nil
	})
}

func TestABankThroughRedisAndHTTPWhileServersDie(t *testing.T) {
	t.Parallel()
	c := start(t, cluster.Options{Shards: 2, RTT: sized(nearRegions, cluster.ThreeRegions)})
	c.createBank()
	var counters []counter
	for _, s := range c.Servers() {
		rdb := redis.NewClient(&redis.Options{Addr: s.RESP, DB: 1, MaxRetries: -1, DialerRetries: 1, ReadTimeout: time.Minute})
		defer rdb.Close()
		counters = append(counters, counter{rdb, "http://" + s.HTTP + "/v1/spaces/bank/"})
	}
	b := &tellers{t: t, told: map[payment]error{}, worked: map[string]int{}, appended: map[int64]payment{}}
	open, closeBank := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer closeBank()
	work := func(name string, job func(context.Context, counter) error) {
		all.Go(func() {
			for open.Err() == nil {
				if job(t.Context(), counters[rand.N(len(counters))]) != nil {
					wait.Sleep(open, 5*time.Millisecond)
					continue
				}
				b.mu.Lock()
				b.worked[name]++
				b.mu.Unlock()
			}
		})
	}
	work("follow", b.follow)
	for range 2 {
		work("MULTI", b.paying(payByMulti))
		work("WATCH", b.paying(payByWatch))
		work("HTTP", b.paying(b.payByHTTP))
		work("audit", b.audit)
	}
	for _, s := range c.Servers() {
		b.awaitProgress()
		s.Kill()
		b.awaitProgress()
		c.boot(s)
		c.settle()
	}
	b.awaitProgress()
	closeBank()
	all.Wait()
	b.checkBooks(c)
	b.checkLog(counters[0])
}

func (b *tellers) checkBooks(c testCluster) {
	objects, err := c.pinned(c.Running()[0]).Space("bank").SnapshotPlace(bounded(b.t), "{b}", "")
	must(b.t, err)
	var gold [bankAccounts]int64
	applied, inDoubt := 0, 0
	for p, err := range b.told {
		times := amountOf(objects[p.receipt()])
		if times > 1 || err == nil && times == 0 || errors.Is(err, errNotApplied) && times > 0 {
			b.t.Errorf("the receipt of %v has %d, and its caller was told %v", p, times, err)
		}
		gold[p.from], gold[p.to] = gold[p.from]-times*int64(p.amount), gold[p.to]+times*int64(p.amount)
		if applied += int(times); err != nil && times > 0 {
			inDoubt++
		}
	}
	for i, want := range gold {
		if got := amountOf(objects[account(i)]); got != want {
			b.t.Errorf("account %d has %d, and the receipts explain %d", i, got, want)
		}
	}
	b.t.Logf("of %d transfers, %d were applied, and %d of those left their caller in doubt", len(b.told), applied, inDoubt)
}

func (b *tellers) checkLog(at counter) {
	for number, p := range b.appended {
		eventually(b.t, "the follower", func() error {
			if int64(len(b.followed)) < number {
				return fmt.Errorf("it is short of entry %d: %v", number, b.follow(b.t.Context(), at))
			}
			return nil
		})
		if got := b.followed[number-1]; got != p.receipt() {
			b.t.Errorf("entry %d is %q, not %q", number, got, p.receipt())
		}
	}
}
