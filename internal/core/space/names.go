package space

import (
	"fmt"
	"strings"
)

const (
	// Default is what people call the space whose Name is empty.
	Default = "default"
	// MaxName is the most bytes in a space's name.
	MaxName = 63
	// Prefix starts every qualified name. No plain name may start so: see api.ReservedPrefix.
	Prefix = "\x00\xfftheseus\x00s"
	// MaxQualifier is the most bytes that Qualify adds.
	MaxQualifier = len(Prefix) + MaxName + len(separator)

	separator = "\x00"
)

// CheckName says why nothing can be called name, if that is so. It passes Default.
func CheckName(name string) error {
	letter := func(r rune) bool { return 'a' <= r && r <= 'z' }
	other := func(r rune) bool { return !letter(r) && (r < '0' || r > '9') && r != '-' && r != '_' }
	if name == "" || len(name) > MaxName || !letter(rune(name[0])) || strings.ContainsFunc(name, other) {
		return fmt.Errorf("%.80q can't name a space: use 1 to %d of a-z, 0-9, - and _, starting with a letter", name, MaxName)
	}
	return nil
}

// Qualify makes one string of a space and a name, or a prefix of names, in it. The space is
// empty or has passed CheckName. A name in the default space is left as it is.
func Qualify(space, name string) string {
	if space == "" || space == Default {
		return name
	}
	return Prefix + space + separator + name
}

// Split undoes Qualify, and allocates nothing. A string that names no space is returned whole, in the default space.
func Split(qualified string) (space, name string) {
	if rest, ok := strings.CutPrefix(qualified, Prefix); ok {
		if space, name, ok = strings.Cut(rest, separator); ok && space != "" {
			return space, name
		}
	}
	return "", qualified
}
