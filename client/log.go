package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// Oldest, in place of a number, has Follow and ReadLog start at the oldest entry that is kept.
const Oldest = api.Oldest

// These end a Follow or a ReadLog. They match ErrInvalid too.
var (
	// ErrTrimmed means that the next entry has been trimmed, or has expired. The error is a *TrimmedError.
	ErrTrimmed = api.ErrTrimmed
	// ErrLogGone means that the log was deleted while it was followed, or that a recovery or a restore may have taken entries from its end.
	ErrLogGone = api.ErrLogGone
)

// TrimmedError has the number at which the log goes on. A busy log is soon trimmed beyond that, so to accept gaps, follow with SkipGaps.
type TrimmedError = api.TrimmedError

// Last, in place of a number, has Follow and ReadLog start at the last n entries, or at the oldest if fewer are kept. Last(0) gives only new ones.
func Last(n int) int64 {
	if n < 0 {
		return Oldest - 1 // which is refused
	}
	return math.MinInt64 + min(int64(n), mostLast)
}

// mostLast is more entries than any log has.
const mostLast = 1 << 60

func rangeAfter(after int64) api.LogRange {
	if after <= math.MinInt64+mostLast {
		return api.LogRange{After: after - math.MinInt64, FromEnd: true}
	}
	return api.LogRange{After: after}
}

// Entry is one entry of a log. The first has the number 1. The servers set all of it but its Value.
type Entry struct {
	Number int64
	Value  []byte
	Writer string    // the subject of the token that appended it; empty in a cluster without credentials
	Time   time.Time // when it was appended, by the cluster clock
}

func entryOf(number int64, e *pb.LogEntry) Entry {
	return Entry{number, e.Value, string(e.Writer), time.UnixMicro(int64(e.Time))}
}

// Retention is how much a log keeps. Zero is no limit.
type Retention struct {
	Keep int64         // the newest so many entries
	TTL  time.Duration // each entry for so long, as this was when it was appended
}

// LogPage is a run of entries with no gap.
type LogPage struct {
	Entries []Entry
	Last    int64 // the number of the log's newest entry, or 0 if it has had none
	Retention
}

// AppendEntry is a step that does what Client.Append does. The entry's number is one of the Totals.
func AppendEntry(log string, value []byte) Step {
	return Step{step: api.Step{Op: api.Append, Name: log, Value: value, Sum: api.Checksum(value)}}
}

// Retain is a step that does what Client.Retain does.
func Retain(log string, r Retention) Step {
	return Step{step: api.Step{Op: api.Retain, Name: log, Keep: r.Keep, TTL: r.TTL}}
}

// Trim is a step that does what Client.Trim does.
func Trim(log string, through int64) Step {
	return Step{step: api.Step{Op: api.Trim, Name: log, Through: through}}
}

// DeleteLog is a step that does what Client.DeleteLog does.
func DeleteLog(log string) Step { return Step{step: api.Step{Op: api.DeleteLog, Name: log}} }

// RestoreLog is a step of a restore, and needs an administrator. It takes a backup's record: a log's head with the number 0, and then each entry with its own.
func RestoreLog(log string, number int64, record []byte, opts ...WriteOption) Step {
	return Step{api.Step{Op: api.RestoreLog, Name: log, Through: number, Value: record, Sum: api.Checksum(record)}, opts}
}

// Append adds an entry to a log, once, and returns its number. It needs a space that was made with transactions. Logs
// have names of their own: no call on an object sees or changes the log of that name.
//
// A Client's appends to one log keep their order, and needn't wait for each other: see Go.
func (c *Client) Append(ctx context.Context, log string, value []byte) (int64, error) {
	c, log, err := c.resolve(log)
	if err != nil {
		return 0, err
	}
	req := api.Request{Op: api.Append, Name: log, Value: value, Sum: api.Checksum(value)}
	if err := commitOf(req).Validate(); err != nil {
		return 0, err
	}
	ctx, cancel := bounded(ctx)
	defer cancel()
	var k ticket
	defer k.leave()
	s, err := c.inOrder(ctx, req, &k)
	return s.number, err
}

// commitOf is the transaction that makes some appends to one log.
func commitOf(appends ...api.Request) api.Request {
	commit := api.Request{Op: api.Commit, Name: appends[0].Name, Steps: make([]api.Step, len(appends))}
	for i, r := range appends {
		commit.Steps[i] = api.Step{Op: api.Append, Name: r.Name, Value: r.Value, Sum: r.Sum}
	}
	return commit
}

// appendable is mergeable for a queue that starts with an append.
func appendable(waiting []*waiter) (n int) {
	bytes := len(waiting[0].req.Name)
	for _, w := range waiting[:min(len(waiting), api.MaxTransactionSteps)] {
		if bytes += len(w.req.Value); w.req.Op != api.Append || w.alone || bytes > api.MaxTransactionBytes {
			break
		}
		n++
	}
	return max(n, 1)
}

// sendAppends is exchange for the result of commitOf. The state has the last entry's number, and says nothing of the object of that name.
func (c *Client) sendAppends(ctx context.Context, commit api.Request) (state, error) {
	res, err := c.sendTransaction(ctx, commit, frame.EncodeTransaction(commit))
	if err == nil && len(res.Totals) != len(commit.Steps) {
		err = fmt.Errorf("%w: the answer lacks the entries' numbers", ErrUnknown)
	}
	if err != nil {
		return state{partial: true}, err
	}
	return state{partial: true, number: res.Totals[len(res.Totals)-1]}, nil
}

// Retain sets how much a log keeps, in place of what was set before, and trims it to the count. It makes the log if there is none.
func (c *Client) Retain(ctx context.Context, log string, r Retention) error {
	_, err := c.Commit(ctx, Retain(log, r))
	return err
}

// Trim drops a log's entries up to and including a number. Later entries keep their numbers.
func (c *Client) Trim(ctx context.Context, log string, through int64) error {
	_, err := c.Commit(ctx, Trim(log, through))
	return err
}

// DeleteLog removes a log and its Retention, if there is one. Its followers end with ErrLogGone, and the next append makes a new log, from number 1.
func (c *Client) DeleteLog(ctx context.Context, log string) error {
	_, err := c.Commit(ctx, DeleteLog(log))
	return err
}

// ReadLog returns up to limit of the entries that follow a number, and at least one if there are any. The most is 1,000, which 0 stands
// for. It sees every append that has returned, and doesn't wait for those of this Client that haven't.
func (c *Client) ReadLog(ctx context.Context, log string, after int64, limit int) (LogPage, error) {
	from := rangeAfter(after)
	from.Limit = limit
	c, log, err := c.resolveLog(log, from)
	if err != nil {
		return LogPage{}, err
	}
	req := &pb.Request{Op: pb.Op_OP_READ_LOG, Name: []byte(log), Log: frame.EncodeLogRange(from), Limit: uint32(min(limit, api.MaxLogPage))}
	res, err := c.do(ctx, req, false)
	if err != nil {
		return LogPage{}, err
	}
	page := LogPage{Last: res.Log.GetLast(), Retention: Retention{res.Log.GetKeep(), time.Duration(res.Log.GetTtlMs()) * time.Millisecond}}
	for i, e := range res.Log.GetEntries() {
		page.Entries = append(page.Entries, entryOf(res.Log.First+int64(i), e))
	}
	return page, nil
}

func (c *Client) resolveLog(log string, from api.LogRange) (inner *Client, qualified string, err error) {
	if inner, qualified, err = c.resolve(log); err == nil {
		err = api.Request{Op: api.ReadLog, Name: qualified, Log: &from}.Validate()
	}
	return inner, qualified, err
}

// ListLogs returns the names of the logs that start with prefix, in order. A long log is still listed for a moment after it is deleted.
func (c *Client) ListLogs(ctx context.Context, prefix string) (names []string, err error) {
	inner, prefix, err := c.resolve(prefix)
	if err != nil {
		return nil, err
	}
	for cursor := []byte(nil); ; {
		res, err := inner.do(ctx, &pb.Request{Op: pb.Op_OP_LIST_LOGS, Name: []byte(prefix), Cursor: cursor}, false)
		if err != nil {
			return nil, err
		}
		for _, name := range res.Names {
			names = append(names, c.plain(string(name)))
		}
		if cursor = res.Cursor; len(cursor) == 0 {
			slices.Sort(names)
			return names, nil
		}
	}
}
