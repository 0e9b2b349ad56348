package client

import (
	"context"
	"iter"

	"github.com/theseus-mem/theseus/internal/api"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// A FollowOption changes what Follow does.
type FollowOption func(*follower)

// SkipGaps has a follower pass over entries that have been trimmed, in place of ending. The entries' numbers show any gap.
func SkipGaps() FollowOption { return func(f *follower) { f.skipGaps = true } }

// Follow yields a log's entries after a number, and then new ones as they come:
//
//	for entry, err := range c.Follow(ctx, "{plaza}/chat", client.Oldest) { ... }
//
// It skips none and repeats none, and every follower has them in the same order. It waits for a log that doesn't
// exist or hasn't got that far, and rides out every fault. It ends when the loop does, or with an error: a *TrimmedError,
// ErrLogGone, or one that would end a Watch. It counts as one of the Client's watches.
func (c *Client) Follow(ctx context.Context, log string, after int64, opts ...FollowOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		c, log, err := c.resolveLog(log, api.LogRange{After: after})
		if err != nil {
			yield(Entry{}, err)
			return
		}
		f := &follower{feed: feed{client: c, op: pb.Op_OP_FOLLOW, name: log}, after: after}
		for _, opt := range opts {
			opt(f)
		}
		f.begin = func(req *pb.Request) { req.Log = &pb.LogRange{After: f.after, Id: f.id, SkipGaps: f.skipGaps} }
		yieldAll(ctx, &f.feed, f.next, yield)
	}
}

// follower starts each subscription after the last entry that it has yielded.
type follower struct {
	feed
	after    int64
	id       uint64
	skipGaps bool
	entries  []*pb.LogEntry // that follow
}

func (f *follower) next(ctx context.Context) (Entry, error) {
	for len(f.entries) == 0 {
		res, err := f.receive(ctx)
		if err != nil {
			return Entry{}, err
		}
		if page := res.Log; page != nil && (f.after == Oldest || page.First == f.after+1 || f.skipGaps && page.First > f.after) {
			f.after, f.id, f.entries = page.First-1, page.Id, page.Entries
		} else {
			f.unsubscribe()
		}
	}
	value := f.entries[0].Value
	f.after, f.entries = f.after+1, f.entries[1:]
	return Entry{f.after, value}, nil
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
		n += api.LogEntry{Value: e.Value}.Bytes()
	}
	return n
}
