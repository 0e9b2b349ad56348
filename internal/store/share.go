package store

import (
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

// share is how much of a commit may be background work: values that are being copied in, and the cleaner's moves.
// A client's write waits for the commit under way and then for its own, so such work mustn't make either long.
//
// It may add timing.CommitAllowance to the usual commit, or double it if that is more. So however slow or uneven the disk is, it gets
// about half of the time that clients leave. A deadline that needs more overrides it (journal/sharing-commits.md).
type share struct {
	mu      sync.Mutex
	bytes   int           // for each commit
	credit  int           // what is left of that for the next one; negative if a large piece has borrowed from later ones
	next    int           // the background bytes in the next commit
	begun   int           // commits
	refused bool          // since the last commit began
	usual   time.Duration // of the commits that background work didn't lengthen
}

const (
	leastShare, mostShare, shareStep = 64 << 10, 2 << 20, 32 << 10

	probeEvery = 8 // one commit in so many has no share, and shows what is usual now
	usualOver  = 4 // such commits
)

// Admit reports whether the next commit has room for so many bytes of copied values. If so, the caller should put them now.
// Those that are due always get in. If not, there is a commit under way, and it should ask again after Options.Synced.
func (s *Store) Admit(bytes int, due bool) bool { return s.share.admit(bytes, due || s.Backlog() == 0) }

func (sh *share) admit(bytes int, anyway bool) bool {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.credit <= 0 && !anyway {
		sh.refused = true
		return false
	}
	sh.spend(bytes)
	return true
}

func (sh *share) spend(bytes int) {
	sh.next, sh.credit = sh.next+bytes, max(sh.credit-bytes, -mostShare)
}

// begin notes that a commit has begun, with so many bytes of the cleaner's. It returns the copied bytes in it.
func (sh *share) begin(moved int) (copied int) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	copied = sh.next
	sh.spend(moved)
	sh.bytes, sh.next, sh.credit = max(sh.bytes, leastShare), 0, min(sh.credit, 0)
	if sh.begun++; (sh.begun+1)%probeEvery != 0 {
		sh.credit += sh.bytes
	}
	return copied
}

// end sizes the share by how long a commit took.
func (sh *share) end(background int, took time.Duration) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.usual == 0 {
		sh.usual = took
	} else if background == 0 || sh.begun%probeEvery == 0 {
		sh.usual += (took - sh.usual) / usualOver
	}
	switch {
	case background > 0 && took > sh.usual+max(timing.CommitAllowance, sh.usual):
		sh.bytes = max(sh.bytes-sh.bytes/8, leastShare)
	case sh.refused:
		sh.bytes = min(sh.bytes+shareStep, mostShare)
	}
	sh.refused = false
}
