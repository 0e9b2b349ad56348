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
	now      int         // in ticks
	underWay map[int]int // the number of file operations, by the tick in which they began
}

// change runs a step that changes the disk, where advance can see it. After a failure it runs nothing, which leaves the disk as a power cut would.
func (h *health) change(op func() error) error {
	if err := h.err(); err != nil {
		return err
	}
	h.mu.Lock()
	began := h.now
	h.underWay[began]++
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.underWay[began]--; h.underWay[began] == 0 {
			delete(h.underWay, began)
		}
	}()
	if err := op(); err != nil {
		return h.fail(diskError(err))
	}
	return nil
}

// refused fails the disk if err is a refusal by the system: no descriptors, no memory, an I/O
// error. That a file is absent, or ends here, is no refusal, and gives nil. The caller will find it damaged.
func (h *health) refused(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return h.fail(diskError(err))
}

// advance counts a tick, and returns the age of the oldest file operation under way.
func (h *health) advance() (oldest int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.now++
	for began := range h.underWay {
		oldest = max(oldest, h.now-began)
	}
	return oldest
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
		if oldest := s.health.advance(); oldest > stallTicks {
			s.health.fail(because(ErrFailing, "stalled: a write has taken over %v", stallTicks*s.opts.tick))
		}
	}
}
