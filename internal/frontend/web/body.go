package web

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend"
)

// bodyLimit bounds one kind of request's body. It is also the error for one that is longer.
type bodyLimit struct {
	what  string
	bytes int64
}

var (
	valueBody       = bodyLimit{"a value", api.MaxValue}
	entryBody       = bodyLimit{"an entry, with its log's name,", api.MaxTransactionBytes}
	transactionBody = bodyLimit{"a transaction's JSON", api.MaxTransactionJSON}
)

func (l bodyLimit) Unwrap() error { return api.ErrInvalid }
func (l bodyLimit) Error() string {
	return fmt.Sprintf("%v: %s is at most %d bytes", api.ErrInvalid, l.what, l.bytes)
}

// withBody reads the whole body, and has it charged to the client until use returns.
func (d *Frontend) withBody(w http.ResponseWriter, r *http.Request, limit bodyLimit, use func([]byte) error) error {
	if r.ContentLength > limit.bytes {
		return limit
	}
	cost := frontend.RequestCost + int(r.ContentLength)
	if r.ContentLength < 0 {
		cost = frontend.RequestCost + int(limit.bytes)
	}
	if !d.Ration.Take(int(r.ContentLength)) {
		return frontend.ErrOverloaded
	}
	account := d.budget.Open().Bill(passOf(r))
	if !account.Take(cost) {
		return frontend.ErrBusy
	}
	defer account.Give(cost)

	control := http.NewResponseController(w)
	control.SetReadDeadline(time.Now().Add(frontend.Timeout))
	var body []byte
	err := account.AwaitClient(control.SetReadDeadline, func() (err error) {
		if r.ContentLength < 0 {
			body, err = io.ReadAll(io.LimitReader(r.Body, limit.bytes+1))
		} else {
			body = make([]byte, r.ContentLength)
			_, err = io.ReadFull(r.Body, body)
		}
		return err
	})
	if err != nil {
		return cmp.Or(passOf(r).Valid(), fmt.Errorf("%w: the body didn't arrive whole: %v", api.ErrInvalid, err))
	}
	if int64(len(body)) > limit.bytes {
		return limit // net/http goes on reading the body, so the deadline must stay
	}
	control.SetReadDeadline(time.Time{})
	return use(body)
}

// smallJSON takes no longer to parse than a request takes to serve.
const smallJSON = 4 << 10

// parsers is how many larger bodies are parsed at once. That leaves cores for calls, however many connections send them.
func parsers() int { return max(1, min(runtime.GOMAXPROCS(0)-2, runtime.NumCPU())/2) }

// withJSON is withBody for a body that is paid for, and then parsed.
func withJSON[T any](d *Frontend, w http.ResponseWriter, r *http.Request, parse func([]byte) (T, error), use func(T) error) error {
	return d.withBody(w, r, transactionBody, func(body []byte) error {
		var parsed T
		err := passOf(r).Parse(len(body), func() (err error) {
			if len(body) > smallJSON {
				d.parsing <- struct{}{}
				defer func() { <-d.parsing }()
			}
			parsed, err = parse(body)
			return err
		})
		if err != nil {
			return err
		}
		return use(parsed)
	})
}
