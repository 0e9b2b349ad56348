package mesh

import (
	"encoding/binary"
	"time"

	"github.com/theseus-mem/theseus/internal/core/clock"
	"github.com/theseus-mem/theseus/internal/mesh/frame"
)

// enqueueData is enqueue for the handler's frames. Each follows a recent stamp of the time, if that is confirmed.
func (l *link) enqueueData(head, body []byte, now time.Duration) {
	if now >= l.timeDueAt && l.stamps {
		if stamp, confirmed := l.p.m.stamp(now); confirmed {
			l.timeDueAt = now + clock.StampEvery
			l.enqueue(kindTime, binary.BigEndian.AppendUint64(l.control[:0], uint64(stamp)), nil)
		}
	}
	l.enqueue(kindData, head, body)
}

// enqueue copies a frame to the connection. It needs p.mu.
//
// Invariant: the progress is read after whatever the frame acknowledges was synced, and is written before the frame.
func (l *link) enqueue(kind frame.Kind, head, body []byte) {
	if l.retiring {
		return
	}
	m := l.p.m
	var stamp []byte
	if progress := m.cfg.Handler.Progress(); progress != l.stamped {
		l.stamped = progress
		l.p.told.Store(progress)
		stamp = m.format.Append(l.stamp[:0], kindProgress, binary.BigEndian.AppendUint64(l.number[:0], progress))
	}
	m.format.PutHeader(l.header[:], kind, head, body)
	l.conn.WriteAfter(l.path.Draw()+m.network.Lateness(), stamp, l.header[:], head, body) // a closed link loses frames
	size := len(stamp) + frame.HeaderSize + len(head) + len(body)
	l.written += int64(size)
	m.network.Count(l.region, size)
	if l.p.otherZone.Load() {
		m.acrossZones.Add(uint64(size))
	}
}

// Sent closes a link that has retired, once both ends have had all that the other sent.
func (r *receiver) Sent(total int64) {
	l := r.l
	l.p.mu.Lock()
	defer l.p.mu.Unlock()
	if l.retiring && l.byeRead && total == l.written {
		l.close(nil)
	}
}
