package loop

import (
	"sort"
	"time"

	"github.com/theseus-mem/theseus/internal/bufpool"
	"github.com/theseus-mem/theseus/internal/plant"
)

const (
	// A chunk has room for a turn's small frames, and at most for four TLS records.
	minChunk = 2 << 10
	maxChunk = 64 << 10
	// grain is the grid that delays are rounded to, so that frames which are sent together share a chunk.
	grain = turnGap / 2
)

// queue is a connection's output, copied into pooled chunks.
type queue struct {
	chunks []chunk // from first on; their dues never decrease
	first  int
	added  tally
	taken  tally
}

type chunk struct {
	bytes []byte
	due   time.Duration
	end   tally // of all that was added up to the end of this chunk
}

type tally struct{ bytes, writes int }

func (q *queue) add(now, delay time.Duration, pieces [][]byte) {
	due, left := now, 0
	if delay > 0 {
		due = (now + delay).Round(grain)
	}
	for _, piece := range pieces {
		left += len(piece)
	}
	var last *chunk
	if n := len(q.chunks); n > q.first && (delay <= 0 || due <= q.chunks[n-1].due) {
		last = &q.chunks[n-1]
	}
	for _, piece := range pieces {
		for len(piece) > 0 {
			if last == nil || len(last.bytes) == cap(last.bytes) {
				last = q.push(chunk{bytes: bufpool.Get(min(max(left, minChunk), maxChunk))[:0], due: due})
			}
			n := min(len(piece), cap(last.bytes)-len(last.bytes))
			last.bytes, piece = append(last.bytes, piece[:n]...), piece[n:]
			if left, q.added.bytes = left-n, q.added.bytes+n; left == 0 {
				q.added.writes++
			}
			last.end = q.added
		}
	}
}

func (q *queue) push(c chunk) *chunk {
	if n := len(q.chunks); n > q.first {
		c.due = max(c.due, q.chunks[n-1].due)
	}
	if q.first > len(q.chunks)/2 {
		n := copy(q.chunks, q.chunks[q.first:])
		clear(q.chunks[n:])
		q.chunks, q.first = q.chunks[:n], 0
	}
	q.chunks = append(q.chunks, c)
	return &q.chunks[len(q.chunks)-1]
}

// take moves one write's worth of chunks to pieces, and returns when the next is due, or zero if there is none.
func (q *queue) take(pieces [][]byte, now time.Duration) (_ [][]byte, next time.Duration) {
	for limit := q.taken.bytes + writeBytes; q.first < len(q.chunks); q.first++ {
		c := &q.chunks[q.first]
		if c.due > now || q.taken.bytes >= limit {
			return pieces, c.due
		}
		if plant.Bug == "output is put before it is written" {
			bufpool.Put(c.bytes)
		}
		pieces, q.taken, c.bytes = append(pieces, c.bytes), c.end, nil
	}
	return pieces, 0
}

func (q *queue) size() (bytes, writes int) {
	return q.added.bytes - q.taken.bytes, q.added.writes - q.taken.writes
}

func (q *queue) backlog(now time.Duration) (bytes int, age time.Duration) {
	chunks := q.chunks[q.first:]
	n := sort.Search(len(chunks), func(i int) bool { return chunks[i].due > now })
	if n == 0 {
		return 0, 0
	}
	return chunks[n-1].end.bytes - q.taken.bytes, now - chunks[0].due
}
