// Package region says which names a region may have, and which names are one region's, mistyped.
//
// Placement takes each name for a region of its own. Two spellings of one name would let it put
// a shard's majority in one place.
package region

import (
	"fmt"
	"strings"
	"unicode"
)

const (
	maxBytes    = 64
	punctuation = "-_./:"
)

func isAlphanumeric(r rune) bool { return unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit) }
func isStray(r rune) bool        { return !isAlphanumeric(r) && !strings.ContainsRune(punctuation, r) }

// clean drops stray characters, and punctuation at either end.
func clean(name string) string {
	if strings.ContainsFunc(name, isStray) {
		name = strings.Join(strings.FieldsFunc(name, isStray), "")
	}
	return strings.Trim(name, punctuation)
}

// Check returns an error that names what is wrong with a name.
func Check(name string) error { return check("region", name) }

// CheckZone is Check for the name of a zone.
func CheckZone(name string) error { return check("zone", name) }

func check(kind, name string) error {
	if name == "" || len(name) > maxBytes {
		return fmt.Errorf("a %s's name has 1 to %d bytes", kind, maxBytes)
	}
	if clean(name) == name {
		return nil
	}
	cause := "punctuation at one end"
	if i := strings.IndexFunc(name, isStray); i >= 0 {
		stray := []rune(name[i:])[0]
		cause = fmt.Sprintf("the stray character %+q", stray)
		if stray == '\r' {
			cause += ", as from a file with Windows line endings"
		}
	}
	return fmt.Errorf("%+q has %s; a %s's name is letters and digits, with any of %s between them", name, cause, kind, punctuation)
}

// Key is the same for names that differ only in case or in stray characters.
func Key(name string) string { return strings.ToLower(clean(name)) }

// Clash finds two spellings of one region's name.
func Clash(names []string) (one, other string, found bool) {
	first := map[string]string{}
	for _, name := range names {
		key := Key(name)
		if one, seen := first[key]; seen && one != name {
			return one, name, true
		}
		first[key] = name
	}
	return "", "", false
}

// Differ reports whether two names are known to be of different regions. An empty name is an unknown region's.
func Differ(a, b string) bool { return a != "" && b != "" && a != b && Key(a) != Key(b) }
