package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"syscall"
	"time"
)

// The reasons to refuse a folder or to give up on a disk. Test with errors.Is.
var (
	ErrTaken   = errors.New("another running server is using it; stop that one, or choose another folder")
	ErrForeign = errors.New("it is not this server's; choose an empty folder")
	ErrVersion = errors.New("it is in a disk format that this build can't read; run the build that wrote it, or back its cluster up with that build and restore into a new one")
	ErrDamaged = errors.New("the stored data is damaged")
	ErrFull    = errors.New("the disk is full; free some space or give the server a larger disk, then start it again")
	ErrFailing = errors.New("the disk can't be used; check the device and the folder's permissions, or replace this server")
	ErrClosed  = errors.New("the store is closed")
)

// ErrBadValue means that one object's value can't be read, though its tag is
// known. It is no failure of the disk: a Put of the same version repairs it.
var ErrBadValue = errors.New("a stored value is damaged")

// because gives one of the errors above its particulars.
func because(kind error, format string, args ...any) error {
	return fmt.Errorf("%w (%s)", kind, fmt.Sprintf(format, args...))
}

// diskError names an error from the file system.
func diskError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return because(ErrFull, "%v", err)
	}
	return because(ErrFailing, "%v", err)
}

func isBadValue(err error) bool { return errors.Is(err, ErrBadValue) }

// isBadSector is for the result of retryRead. Some file systems also report a failed checksum as EIO.
func isBadSector(err error) bool { return errors.Is(err, syscall.EIO) }

// ofOpenFile makes a refusal of a read's claim that its file is absent, which some network file systems make in passing.
func ofOpenFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New(err.Error())
	}
	return err
}

// retryRead repeats a read that gives EIO, so that a passing error isn't taken for a bad sector.
func retryRead(read func() error) error {
	err := read()
	for try := 1; try < readTries && isBadSector(err); try++ {
		err = read()
	}
	return err
}

// health remembers a disk's first failure.
type health struct {
	once   sync.Once
	failed chan struct{}
	cause  error

	mu       sync.Mutex
	underWay map[*operation]bool
}

// operation is a use of the disk that has yet to return.
type operation struct {
	what       string
	bytes      int // that it writes
	age, limit int // in ticks
	behind     int // the most bytes that were being written meanwhile, which it may have had to wait for
}

// track runs op where advance can see it.
func (h *health) track(o *operation, op func() error) error {
	h.mu.Lock()
	h.underWay[o] = true
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.underWay, o)
	}()
	return op()
}

// change runs a step that changes the disk. After a failure it runs nothing, which leaves the disk as a power cut would.
func (h *health) change(op func() error) error { return h.write(0, op) }

// write is change for a step that writes so many bytes.
func (h *health) write(bytes int, op func() error) error {
	if err := h.err(); err != nil {
		return err
	}
	if err := h.track(&operation{what: "a write", bytes: bytes, limit: stallTicks}, op); err != nil {
		return h.fail(diskError(err))
	}
	return nil
}

// readWatched is for the reads of a store that is running. One that hangs fails the disk.
func (s *Store) readWatched(seg *segment, b []byte, offset uint32) (n int, err error) {
	err = s.health.track(&operation{what: "a read", limit: hungReadTicks}, func() (err error) {
		n, err = seg.readAt(b, int64(offset))
		return err
	})
	return n, err
}

// refused fails the disk if err is a refusal by the system: no descriptors, no memory, an I/O
// error. That a file is absent, or ends here, is no refusal, and gives nil. The caller will find it damaged.
func (h *health) refused(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return h.fail(diskError(err))
}

// advance counts a tick, and fails the disk if an operation has taken longer than a slow disk would need.
func (h *health) advance(tick time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	bytes := 0
	for o := range h.underWay {
		bytes += o.bytes
	}
	for o := range h.underWay {
		o.age, o.behind = o.age+1, max(o.behind, bytes)
		if limit := o.limit + o.behind/slowBytesPerTick; o.age > limit {
			h.fail(because(ErrFailing, "stalled: %s has taken over %v", o.what, time.Duration(limit)*tick))
		}
	}
}

// fail records err unless there was an earlier failure, and returns the first.
func (h *health) fail(err error) error {
	h.once.Do(func() {
		h.cause = err
		close(h.failed)
	})
	return h.cause
}

func (h *health) err() error {
	select {
	case <-h.failed:
		return h.cause
	default:
		return nil
	}
}

// watch notices a stuck file operation, and reports any failure. It never touches the disk.
func (s *Store) watch() {
	ticker := time.NewTicker(s.opts.tick)
	defer ticker.Stop()
	for {
		select {
		case <-s.stopped:
			return
		case <-s.health.failed:
			s.acking.Lock()
			err := s.health.err()
			s.acking.Unlock()
			s.opts.Failed(fmt.Errorf("data folder %s: %w", s.opts.Dir, err))
			return
		case <-ticker.C:
		}
		s.health.advance(s.opts.tick)
	}
}
