package connlimit

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/theseus-mem/theseus/internal/wait"
)

// dispatch gives slots to queued connections until the Limiter is closed.
func (l *Limiter) dispatch() {
	var pace pace
	handshakes := rate.NewLimiter(fastHandshakes, 4*cores)
	// Evictions are spread over the grace. Otherwise an attack that took every slot at
	// once would free them only in bursts, and callers would wait out the gaps.
	evictions := rate.NewLimiter(rate.Every(grace/slots), 4)
	for l.life.Err() == nil {
		granted, overdue, pause := l.grant()
		switch {
		case granted != nil:
			select {
			case granted.port.ready <- granted:
			default: // nobody is accepting on that port, which must not hold up the others
				granted.evict()
			}
			handshakes.SetLimit(pace.rate(time.Now(), CPUTime()))
			_ = handshakes.Wait(l.life) // fails only once closed
			continue
		case overdue != nil && evictions.Allow():
			overdue.evict()
			continue
		}
		select {
		case <-l.life.Done():
		case <-l.news:
		case <-time.After(pause):
		}
	}
}

// grant gives a free slot to the next connection of the lowest class that has credit. If it
// can't, it returns the handshake that may be evicted to free one, if any, and when to try again.
func (l *Limiter) grant() (granted, overdue *Conn, pause time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	next, pause := l.nextInQueue(now)
	oldest := l.handshaking.Front()
	switch {
	case next == nil:
		return nil, nil, pause
	case l.handshaking.Len()+l.penalties < slots:
		l.credit[next.class].spend()
		l.unlink(next)
		next.state, next.inPool, next.granted = handshaking, l.handshaking.PushBack(next), now
		next.expiry = time.AfterFunc(timeout, next.evict)
		return next, nil, 0
	case oldest == nil:
		return nil, nil, time.Hour
	}
	c, allowed := oldest.Value.(*Conn), grace
	if next.class == heavySource {
		allowed = l.patience.grace(now)
	}
	if left := allowed - now.Sub(c.granted); left > 0 {
		return nil, nil, left
	}
	return nil, c, grace / slots
}

// nextInQueue returns the connection whose turn it is, or else how long until one may have credit.
func (l *Limiter) nextInQueue(now time.Time) (*Conn, time.Duration) {
	soonest := time.Hour
	for class := range l.queue {
		if c := l.queue[class].next(now); c != nil {
			pause := l.credit[class].wait(now)
			if pause == 0 {
				return c, 0
			}
			soonest = min(soonest, pause)
		}
	}
	return nil, soonest
}

// expireWaiting closes the connections that have waited too long, until the Limiter is closed.
func (l *Limiter) expireWaiting() {
	timeouts := rate.NewLimiter(timeoutsPerSecond, timeoutBurst)
	for l.life.Err() == nil {
		c, left := l.longestWaiting()
		if left <= 0 {
			cost := 1
			if !c.evictUpTo(silent) && c.evictUpTo(queued) {
				cost = queuedTimeoutCost
			}
			_ = timeouts.WaitN(l.life, cost) // fails only once closed
			continue
		}
		wait.Sleep(l.life, left)
	}
}

// longestWaiting returns the oldest silent or queued connection, if any, and what is left of its time.
func (l *Limiter) longestWaiting() (oldest *Conn, left time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	left = timeout
	for class := range l.waiting {
		if e := l.waiting[class].Front(); e != nil {
			if c := e.Value.(*Conn); timeout-time.Since(c.accepted) < left {
				oldest, left = c, timeout-time.Since(c.accepted)
			}
		}
	}
	return oldest, left
}
