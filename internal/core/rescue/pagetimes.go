package rescue

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/timing"
)

const (
	// maxPageWait bounds what a slow link adds to the wait for a page.
	maxPageWait = 4 * timing.Stall
	// pageTimeFades is how many times its own length a page's time takes to be forgotten.
	pageTimeFades = 4
)

// PageTimes remembers how long the pages of a server's merges have lately taken. All its shards share one, because
// their pages queue for the same links, and a small shard has too few pages to learn from. The zero value knows of no delay.
type PageTimes struct{ fadedAt time.Duration }

func (p *PageTimes) note(took, now time.Duration) {
	p.fadedAt = max(p.fadedAt, now+pageTimeFades*min(took, maxPageWait))
}

func (p *PageTimes) slowest(now time.Duration) time.Duration {
	return max(p.fadedAt-now, 0) / pageTimeFades
}

// repeatOverdue asks for a page again. It waits longer on a slow link, which pages that
// were sent twice would make slower still, and longer each time that it has asked in vain.
func (s *Shard) repeatOverdue(j *merge) {
	now := s.host.Now()
	slow := min(max(j.took, s.host.PageTimes().slowest(now), 2*(j.askedAt-j.movedAt)), maxPageWait)
	if !j.done && j.pageID != 0 && now >= j.askedAt+timing.Stall+slow+2*s.host.Peer(j.source.Server).Timeout {
		s.requestPage(j)
	}
}
