package client

import (
	"context"
	"iter"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/frontend/frame"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A FollowOption changes what Follow does.
type FollowOption func(*follower)

// SkipGaps has a follower pass over entries that have been trimmed, in place of ending. The entries' numbers show any gap.
func SkipGaps() FollowOption { return func(f *follower) { f.at.SkipGaps = true } }

// Follow yields a log's entries after a number, and then new ones as they come:
//
//	for entry, err := range c.Follow(ctx, "{plaza}/chat", client.Last(50)) { ... }
//
// It skips none and repeats none, and every follower has them in the same order. It waits for a log that doesn't
// exist or hasn't got that far, and rides out every fault. It ends when the loop does, or with an error: a *TrimmedError,
// ErrLogGone, or one that would end a Watch. It counts as one of the Client's watches.
func (c *Client) Follow(ctx context.Context, log string, after int64, opts ...FollowOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		c, log, err := c.resolveLog(log, rangeAfter(after))
		if err != nil {
			yield(Entry{}, err)
			return
		}
		f := &follower{feed: feed{client: c, op: pb.Op_OP_FOLLOW, name: log}, at: rangeAfter(after)}
		for _, opt := range opts {
			opt(f)
		}
		f.begin = func(req *pb.Request) { req.Log = frame.EncodeLogRange(f.at) }
		yieldAll(ctx, &f.feed, f.next, yield)
	}
}

// follower starts each subscription after the last entry that it has yielded.
type follower struct {
	feed
	at      api.LogRange
	entries []*pb.LogEntry // that follow
}

func (f *follower) next(ctx context.Context) (Entry, error) {
	for len(f.entries) == 0 {
		res, err := f.receive(ctx)
		if err != nil {
			return Entry{}, err
		}
		if page := res.Log; page != nil && f.mayGoOnAt(page.First) {
			f.at.After, f.at.ID, f.at.FromEnd, f.entries = page.First-1, page.Id, false, page.Entries
		} else {
			f.unsubscribe()
		}
	}
	next := f.entries[0]
	f.at.After, f.entries = f.at.After+1, f.entries[1:]
	return entryOf(f.at.After, next), nil
}

func (f *follower) mayGoOnAt(number int64) bool {
	return f.at.FromEnd || f.at.After == Oldest || number == f.at.After+1 || f.at.SkipGaps && number > f.at.After
}

// joinPages puts a page that hasn't been taken before the one that has arrived. It reports false if
// the subscription must end with the earlier one: the next subscription then meets any error again.
func joinPages(earlier pushed, arrived *pushed) bool {
	before, page := earlier.Log, arrived.Log
	if page == nil || page.First != before.First+int64(len(before.Entries)) || earlier.logBytes > maxUntakenLogBytes {
		return false
	}
	page.First, page.Entries, arrived.logBytes = before.First, append(before.Entries, page.Entries...), earlier.logBytes+arrived.logBytes
	return true
}

func logBytes(page *pb.LogPage) (n int) {
	for _, e := range page.GetEntries() {
		n += len(e.Value) + len(e.Writer) + logEntryBytes
	}
	return n
}
