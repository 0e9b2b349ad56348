package api

import (
	"fmt"
	"strings"
	"time"
)

// Limits on what lies under a watched prefix.
const (
	MaxPlaceObjects = 10_000
	MaxPlaceBytes   = 32 << 20 // of names and values
)

// ErrPlaceTooLarge ends the watch of a prefix that has outgrown those limits.
var ErrPlaceTooLarge = fmt.Errorf("%w: a watched place holds at most %d objects and %d MiB; watch a longer prefix",
	ErrInvalid, MaxPlaceObjects, MaxPlaceBytes>>20)

// Places tells a watch which objects under a prefix are worth reading. The prefix must
// pass ValidatePlace. Both methods treat done as Objects.Do does.
type Places interface {
	// Index lists a page of the objects and tombstones that a quorum has, by name, from beyond after. If an
	// operation ended before the call, the listing has that operation's version or a newer one, unless the
	// object is deleted and no longer on record. Passing an earlier listing of the page as known saves traffic.
	Index(prefix, after string, known []Hint, timeout time.Duration, done func(Hints))

	// Follow reports what the nearest copy has stored since cursor, and waits a little
	// if that is nothing. It promises nothing, since a copy can miss a write.
	Follow(prefix string, cursor Cursor, timeout time.Duration, done func(Hints))
}

// Hint names a version that some copy has. No read may ever return it, unless it is Agreed or Readable.
type Hint struct {
	Name    string
	Version Version
	Size    int
	Deleted bool
	Overdue bool // its time to live is over
	Agreed  bool // an index has found this very version on a quorum, as a read would have

	// Readable says that Follow has brought the value, and that an atomic read could have returned it.
	Readable bool
	Value    []byte
	Sum      uint32
	Expires  time.Time // or zero
}

// Cursor is a position in one copy's changes. Start with only Follower set, to a random number.
// If that comes back, the copy keeps the position itself, and several calls of Follow may be under way.
type Cursor struct{ Log, Next, Follower, Server uint64 }

// Hints ends an Index or a Follow.
type Hints struct {
	Err    error
	Hints  []Hint
	More   bool   // the index goes on beyond the last hint
	Cursor Cursor // for the next Follow
	Reset  bool   // Follow has started over, and may have missed changes
	// Sequenced takes the place of an answer in a space with transactions. Use a PlaceReader and Replay there.
	Sequenced bool
}

// ValidatePlace checks that all the names which start with prefix are in one place.
func ValidatePlace(prefix string) error {
	if err := ValidatePrefix(prefix); err != nil {
		return err
	}
	prefix = Plain(prefix)
	_, rest, _ := strings.Cut(prefix, "{")
	if strings.Index(rest, "}") < 1 {
		return fmt.Errorf("%w: %.80q is not within a place: the prefix must include a whole {tag}, as {plaza}/ does", ErrInvalid, prefix)
	}
	return nil
}
