package auth

import (
	"fmt"
	"sync"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
)

// mostAhead bounds aheadDates, at about 20 MB.
const mostAhead = 250_000

var errTooManyAhead = fmt.Errorf("%w: this token's iat is in the future, like those of %d other subjects, so it could not be revoked; correct the login service's clock", api.ErrUnavailable, mostAhead)

// aheadDates has the dates of the tokens that came before their time, as from a login service whose clock is fast.
// Such a token would pass for one from after a revocation, so a server that had seen it makes the revocation reach its date.
type aheadDates struct {
	mu     sync.Mutex
	latest map[sighting]int64 // in seconds
}

// sighting is a subject, with what the list had for it when its token was seen.
type sighting struct{ subject, before, again uint64 }

// againKey is where the list has the time of a subject's revocation, if an earlier one already reached beyond that.
func againKey(subject uint64) uint64 { return ^subject }

// note is for a token that has just been verified. If it fails, the token must not count.
func (a *aheadDates) note(v *verified, list *revoked, now time.Time) error {
	if v.Issued.Sub(now) <= clockSlack || v.Issued.Sub(v.Expires) >= mostEarly { // the latter never counts for a revoked subject
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	seen := sighting{v.tidyDigest, list.before[v.tidyDigest], list.before[againKey(v.tidyDigest)]}
	old, has := a.latest[seen]
	if !has && len(a.latest) >= mostAhead {
		return errTooManyAhead
	}
	a.latest[seen] = max(old, v.Issued.Unix())
	return nil
}

// overtaken returns what the revocations that have come since must grow by, and forgets the dates that have passed.
func (a *aheadDates) overtaken(list *revoked, now time.Time) *revoked {
	a.mu.Lock()
	defer a.mu.Unlock()
	change, passed := &revoked{before: map[uint64]uint64{}}, now.Add(-mostEarly).Unix()
	for seen, issued := range a.latest {
		before := list.before[seen.subject]
		revoked := before > seen.before || list.before[againKey(seen.subject)] > seen.again
		if revoked && before <= uint64(issued) {
			change.before[seen.subject] = max(change.before[seen.subject], uint64(issued)+1)
		}
		if revoked || issued < passed {
			delete(a.latest, seen)
		}
	}
	return change
}
