package store

import "time"

const (
	// closeTimeout is how long Close waits for a disk that has failed, and may be stuck.
	closeTimeout = 3 * time.Second
)

const (
	pageSize      = 4 << 10
	writeBytes    = 2 << 20 // a larger commit takes several writes
	maxKeptBuffer = 4 << 20

	// With less room than this, parity is a page wide. It could otherwise fill the disk before the cleaner's next tick.
	wideParityRoom    = 2 << 30
	maxParity         = 2 << 20 // twice a client's largest value
	paritySearchBytes = 64 << 10

	// changeOverhead is what a queued change counts for besides its name and value.
	changeOverhead = 128

	// A read that gives EIO so many times in a row has met a bad sector.
	readTries = 3
	// A disk that refuses more places than this in one run is failing.
	maxBadPages = 256
	// A bad sector that has stopped so many starts in a row is damage.
	badSectorStarts = 5

	// A disk that writes so much in a tick is slow, and not stalled.
	slowBytesPerTick = 128 << 10

	// Free space is looked at after this many bytes of commits.
	spaceCheckBytes = 4 << 20

	// Each segment keeps a file open, so segments grow with the data. There are a few hundred for 16 GB.
	leastSegment, mostSegment = 8 << 20, 256 << 20
	maxSpares                 = 8

	// A checkpoint is due when the tail is this many times its size, or longer than leastTailSegments.
	// Its two copies then add a sixteenth to what is written. It is due sooner if that frees enough segments.
	tailPerCheckpoint   = 32
	freedPerCheckpoint  = 8
	leastTailSegments   = 8
	checkpointSyncBytes = 256 << 10

	// A commit carries this much for the cleaner, or as much as it does for clients if that is more.
	cleanSliceBytes = 256 << 10
	// On a disk that is filling it carries this much, so that its padding is under half of leastGarbage.
	eagerSliceBytes = 1 << 20
	// A segment is never worth cleaning unless one part in so many is garbage.
	leastGarbage = 120
	// One scan of the index finds the values of so many segments. That is over a second of writes for any disk.
	maxVictims = 64
	// A scan of the index lets the writer in after so many objects.
	scanSlice = 512

	scrubBytesPerTick = 512 << 10 // 1.5 GB in under an hour
)

// Background timing is counted in ticks rather than read from a clock, so a
// process that was frozen for a minute doesn't wake up and blame its disk.
const (
	stallTicks      = 10  // a file operation that takes this long fails the disk
	hungReadTicks   = 60  // likewise a read, which a device may repeat for half a minute at a bad sector
	lastingTicks    = 10  // an I/O error that goes on for so long is unlikely to pass
	spareTicks      = 5   // spare segments are deleted if none has been wanted for this long
	checkpointTicks = 600 // nothing reads a checkpoint until the next start, so it is renewed before damage can gather
	scrubRestTicks  = 600 // between passes of the scrub
)

// segmentBytes is the size at which a segment is full.
func (s *Store) segmentBytes() int64 {
	return min(max(s.liveBytes.Load()/64, s.opts.leastSegment), mostSegment)
}
