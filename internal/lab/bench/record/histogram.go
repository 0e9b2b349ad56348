package record

import (
	"encoding/binary"
	"io"
	"math"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// A run keeps a histogram for every second, so the range is narrow. It takes 15 KB.
const finest, longest = 32 * time.Microsecond, time.Minute

// Histogram counts latencies, to within 0.8% or 32 µs. The zero value is empty.
type Histogram struct {
	micros *hdr.Histogram // nil until there is a success
	Failed int64          // these count as infinitely slow
}

func (h *Histogram) successes() *hdr.Histogram {
	if h.micros == nil {
		h.micros = hdr.New(finest.Microseconds(), longest.Microseconds(), 2)
	}
	return h.micros
}

// Add counts a success.
func (h *Histogram) Add(d time.Duration) {
	_ = h.successes().RecordValue(min(max(d, 0), longest).Microseconds()) // it is in range
}

// Merge adds another histogram's counts.
func (h *Histogram) Merge(other Histogram) {
	if h.Failed += other.Failed; other.micros != nil {
		h.successes().Merge(other.micros)
	}
}

// Total counts the failures too.
func (h Histogram) Total() int64 {
	if h.micros == nil {
		return h.Failed
	}
	return h.Failed + h.micros.TotalCount()
}

// Quantile is in milliseconds: infinite if it falls on a failure, and zero if nothing was counted.
func (h Histogram) Quantile(q float64) float64 {
	switch rank, succeeded := math.Ceil(q*float64(h.Total())), float64(h.Total()-h.Failed); {
	case rank == 0:
		return 0
	case rank > succeeded:
		return math.Inf(1)
	default:
		return float64(h.micros.ValueAtPercentile(100*rank/succeeded)) / 1000
	}
}

func (h Histogram) GobEncode() (counts []byte, err error) {
	if h.micros != nil {
		counts, err = h.micros.Encode(hdr.V2CompressedEncodingCookieBase)
	}
	return append(binary.AppendVarint(nil, h.Failed), counts...), err
}

func (h *Histogram) GobDecode(data []byte) (err error) {
	var n int
	if h.Failed, n = binary.Varint(data); n <= 0 {
		return io.ErrUnexpectedEOF
	} else if n < len(data) {
		h.micros, err = hdr.Decode(data[n:])
	}
	return err
}
