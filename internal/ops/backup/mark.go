package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// ErrOtherRestore says that a restore can't finish a place without mixing two moments.
var ErrOtherRestore = errors.New("another restore has written only a part of a place")

// mark is the value of the object that closes a place (space.RestoreMark). That is empty until the restore has written anything there.
type mark struct {
	Backup    time.Time `json:"backup_began"`
	Prefix    []byte    `json:"prefix,omitempty"`
	Overwrite bool      `json:"overwrite"`
	Replace   bool      `json:"replace,omitempty"`
}

func (m mark) encode() []byte {
	text, _ := json.Marshal(m) // plain data
	return text
}

// succeed returns the mark with which this restore goes on in a place that has been written in part. One that overwrites
// takes over any part that it covers. Any other only finishes what was begun, so it must be of the same backup and prefix.
func (m mark) succeed(p place, found []byte) (mark, error) {
	var earlier mark
	err := json.Unmarshal(found, &earlier)
	switch {
	case m.Overwrite && bytes.HasPrefix(earlier.Prefix, m.Prefix):
		return m, nil
	case err == nil && earlier.Backup.Equal(m.Backup) && !earlier.Replace && bytes.Equal(earlier.Prefix, m.Prefix):
		return earlier, nil
	}
	return m, fmt.Errorf("%w: %.80q, from the backup of %s%s", ErrOtherRestore, p.tag, earlier.Backup.Format(time.DateTime), earlier.flags())
}

// flags are those with which a restore finishes the place as it was begun.
func (m mark) flags() string {
	existing := Keep
	if m.Replace {
		existing = Replace
	} else if m.Overwrite {
		existing = Overwrite
	}
	if len(m.Prefix) == 0 {
		return fmt.Sprintf(", with --existing %s and no prefix", existing)
	}
	return fmt.Sprintf(", with --existing %s and the prefix %q", existing, m.Prefix)
}
