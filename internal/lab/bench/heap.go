package bench

import (
	"context"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// The generator's own memory must not show in the latencies that it reports. See journal/client-cost.md.
const (
	maxBallast   = 2 << 30
	ballastPiece = 8 << 20
)

// addBallast lets the garbage of many seconds pile up between collections. Each takes about 50 ms,
// because it scans every client's stacks, and makes the operations of that time late.
func (c *clients) addBallast() {
	const mostSeconds, bytesPerOp = 60, 1400
	rate := c.w.Rate
	for _, hot := range c.w.HotObjects() {
		rate += hot.Reads + hot.Writes + hot.Adds + hot.Swaps
	}
	share := float64(c.objects) / float64(max(c.w.AllObjects(), 1))
	bytes := min(c.w.Warmup+c.w.Duration, mostSeconds) * share * rate * bytesPerOp
	// In pieces, because Go clears an allocation that begins in a used page, and so makes all of it resident.
	for range int64(min(bytes, maxBallast)) / ballastPiece {
		c.ballast = append(c.ballast, make([]byte, ballastPiece))
	}
}

// warmHeap touches the memory that the run's garbage will take, as far as it can before ctx ends, and leaves
// it free. A virtual machine's first touch of a page is slow, and on a busy host it can stall the process for seconds.
func (c *clients) warmHeap(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	runtime.GC()
	var touching errgroup.Group
	touching.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < len(c.ballast) && ctx.Err() == nil; i++ {
		touching.Go(func() error {
			piece := make([]byte, ballastPiece)
			for at := 0; at < len(piece); at += os.Getpagesize() {
				piece[at] = 1
			}
			runtime.KeepAlive(piece)
			return nil
		})
	}
	_ = touching.Wait() // none fails
	runtime.GC()
}
