package auth

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/theseus-mem/theseus/internal/api"
)

// MaxRevoked bounds the subjects on the list. Every server fetches all of it for each change.
const MaxRevoked = 20_000

// mostEarly is how far a revoked subject's token may be dated ahead. A wild date would otherwise pass every revocation.
const mostEarly = time.Minute

// revoked is a list of subjects, each with the second before which its tokens were ended. It never changes.
// Lists merge in any order to the same result, and no merge lets a token count again unless an operator has said to forget it.
type revoked struct {
	before    map[uint64]uint64 // by a digest of the subject
	forgotten uint64            // earlier times have been dropped
}

func digestOf(subject string) uint64 {
	sum := sha256.Sum256([]byte(subject))
	return binary.BigEndian.Uint64(sum[:])
}

// tidied is a subject without what a file may have added to it.
func tidied(subject string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || r == '\ufeff' {
			return -1
		}
		return r
	}, subject))
}

// checkSubject refuses what is most likely a mistake, and would ban nobody. A token whose subject is really so is ended with the tidied one.
func checkSubject(subject string) error {
	switch tidy := tidied(subject); {
	case tidy == "":
		return fmt.Errorf("%w: a subject is never empty or blank", api.ErrInvalid)
	case tidy != subject:
		return fmt.Errorf("%w: nobody was revoked, since %.80q has a control character, a byte order mark or a space at its end or start. "+
			"Check the list's line ends; to revoke %.80q covers both", api.ErrInvalid, subject, tidy)
	}
	return nil
}

// refusal says why a token no longer counts, if it doesn't.
func (r *revoked) refusal(v *verified, now time.Time) error {
	before, listed := r.before[v.tidyDigest]
	if v.digest != v.tidyDigest { // 50514f07 listed such a subject as it was
		exact, has := r.before[v.digest]
		before, listed = max(before, exact), listed || has
	}
	switch {
	case !listed:
		return nil
	case v.Issued.IsZero() || v.Issued.Sub(now) > mostEarly:
		return errUndated
	case uint64(v.Issued.Unix()) < before:
		return errRevoked
	}
	return nil
}

func (r *revoked) includes(other *revoked) bool {
	for subject, before := range other.before {
		if before >= r.forgotten && r.before[subject] < before {
			return false
		}
	}
	return r.forgotten >= other.forgotten
}

func (r *revoked) with(other *revoked) *revoked {
	both := &revoked{map[uint64]uint64{}, max(r.forgotten, other.forgotten)}
	for _, list := range [...]*revoked{r, other} {
		for subject, before := range list.before {
			if before >= both.forgotten {
				both.before[subject] = max(both.before[subject], before)
			}
		}
	}
	return both
}

// split returns one list or more, of up to so many subjects each.
func (r *revoked) split(most int) []*revoked {
	parts := []*revoked{{map[uint64]uint64{}, r.forgotten}}
	for subject, before := range r.before {
		if len(parts[len(parts)-1].before) == most {
			parts = append(parts, &revoked{map[uint64]uint64{}, r.forgotten})
		}
		parts[len(parts)-1].before[subject] = before
	}
	return parts
}

// encode gives big-endian numbers of eight bytes: forgotten, and then each digest with its time.
func (r *revoked) encode() []byte {
	if len(r.before) == 0 && r.forgotten == 0 {
		return nil
	}
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 8+16*len(r.before)), r.forgotten)
	for _, subject := range slices.Sorted(maps.Keys(r.before)) {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, subject), r.before[subject])
	}
	return b
}

// decodeRevoked returns an empty list for what is not one.
func decodeRevoked(b []byte) (_ *revoked, ok bool) {
	r := &revoked{before: map[uint64]uint64{}}
	if len(b)%16 != 8 {
		return r, len(b) == 0
	}
	if r.forgotten = binary.BigEndian.Uint64(b); r.forgotten > uint64(time.Now().Unix()) { // it would drop every revocation to come
		r.forgotten = 0
	}
	for entry := range slices.Chunk(b[8:], 16) {
		r.before[binary.BigEndian.Uint64(entry)] = binary.BigEndian.Uint64(entry[8:])
	}
	return r, true
}
