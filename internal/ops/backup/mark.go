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

// succeed returns the mark with which this restore goes on in a place that has been written in part.
func (m mark) succeed(p place, found []byte) (mark, error) {
	var earlier mark
	err := json.Unmarshal(found, &earlier)
	if same := err == nil && earlier.Backup.Equal(m.Backup) && !earlier.Replace; !same && !m.Overwrite || !bytes.HasPrefix(earlier.Prefix, m.Prefix) {
		return m, fmt.Errorf("%w: %.80q, from the backup of %s", ErrOtherRestore, p.tag, earlier.Backup.Format(time.DateTime))
	}
	m.Overwrite = m.Overwrite || earlier.Overwrite
	return m, nil
}
