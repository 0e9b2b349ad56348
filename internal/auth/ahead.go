package auth

import (
	"sync"
	"time"
)

// aheadDates has the dates of the tokens that came before their time, as from a login service whose clock is fast.
// Such a token would pass for one from after a revocation, so a server that had seen it makes the revocation reach its date.
type aheadDates struct {
	mu        sync.Mutex
	bySubject map[uint64]aheadDate
}

type aheadDate struct {
	issued time.Time // the latest
	before uint64    // what the list had for the subject when that was seen
}

// note is for a token that has just been verified.
func (a *aheadDates) note(v *verified, list *revoked, now time.Time) {
	if v.Issued.Sub(now) <= clockSlack || v.Issued.Sub(v.Expires) >= mostEarly { // the latter never counts for a revoked subject
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	date := aheadDate{v.Issued, list.before[v.tidyDigest]}
	if old, has := a.bySubject[v.tidyDigest]; has && old.before == date.before && date.issued.After(old.issued) || !has && len(a.bySubject) < remembered {
		a.bySubject[v.tidyDigest] = date
	}
}

// overtaken returns what the revocations that have come since must grow by, and forgets the dates that have passed.
func (a *aheadDates) overtaken(list *revoked, now time.Time) *revoked {
	a.mu.Lock()
	defer a.mu.Unlock()
	change := &revoked{before: map[uint64]uint64{}}
	for subject, date := range a.bySubject {
		before, issued := list.before[subject], uint64(date.issued.Unix())
		if before > date.before && before <= issued {
			change.before[subject] = issued + 1
		}
		if before > date.before || now.Sub(date.issued) > mostEarly {
			delete(a.bySubject, subject)
		}
	}
	return change
}
