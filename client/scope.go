package client

import (
	"strings"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// scope is a set of names in one space. Nothing else compares a name with a prefix:
// as a qualified string, the default space's empty prefix would cover every space.
type scope struct {
	space  string
	prefix string // plain
	place  string // if set, only the names of this place
	isLog  bool   // only the entries of the log with this prefix
}

// under is the scope of a qualified prefix.
func under(prefix string) scope {
	in, plain := space.Split(prefix)
	s := scope{space: in, prefix: plain}
	if place := space.PlaceOf(plain); place != plain { // it has a {tag}, and so has every name under it
		s.place = place
	}
	return s
}

// placeOf is the scope of the place that a qualified name is in.
func placeOf(name string) scope {
	in, plain := space.Split(name)
	return scope{space: in, place: space.PlaceOf(plain)}
}

// entriesOf is the scope of a log's entries, given their qualified prefix.
func entriesOf(prefix string) scope {
	s := under(prefix)
	s.isLog = true
	return s
}

var entryDigits = len(EntryName("", 0))

// logOf returns the only log that a qualified name can be an entry of.
func logOf(name string) (log scope, isEntry bool) {
	at := len(name) - entryDigits
	if at < 0 || strings.TrimLeft(name[at:], "0123456789") != "" {
		return scope{}, false
	}
	return entriesOf(name[:at]), true
}

// covers takes a qualified name.
func (s scope) covers(name string) bool {
	if s.isLog {
		log, _ := logOf(name)
		return log == s
	}
	in, plain := space.Split(name)
	return in == s.space && strings.HasPrefix(plain, s.prefix) && (s.place == "" || space.PlaceOf(plain) == s.place)
}

// overlaps reports whether the two may have a name in common.
func (s scope) overlaps(t scope) bool {
	return s.space == t.space && (strings.HasPrefix(s.prefix, t.prefix) || strings.HasPrefix(t.prefix, s.prefix)) &&
		(s.place == "" || t.place == "" || s.place == t.place)
}

// standIn is a name that a log or a place covers. Calls that claim the same scope meet in its queue.
func (s scope) standIn() string {
	if s.isLog {
		return space.Qualify(s.space, EntryName(s.prefix, 0))
	}
	return space.Qualify(s.space, s.place)
}
