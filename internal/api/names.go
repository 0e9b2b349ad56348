package api

import (
	"fmt"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// KeysPrefix starts the names of the objects that keep HTTP callers' idempotency keys, and the list of revoked subjects. Clients can't use or see them.
// It is not under ReservedPrefix, so that the core keeps and expires them as it does any client's.
const KeysPrefix = "\x00\xfftheseus\x01"

// OwnerSuffix makes the name of an object's lock, whose value says who owns the object.
const OwnerSuffix = "/owner"

var errReserved = fmt.Errorf("%w: names that start with %q, %q or %q are reserved", ErrInvalid, ReservedPrefix, KeysPrefix, logs.Records)

// Qualify turns a user's name or prefix in a space into what requests carry. Every name that a user
// gives passes through it. It refuses one that is qualified already, so no text leads into another space.
func Qualify(in, name string) (string, error) {
	if strings.HasPrefix(name, ReservedPrefix) {
		return "", errReserved
	}
	if in == "" {
		return name, nil
	}
	if err := space.CheckName(in); err != nil {
		return "", fmt.Errorf("%w: %v", ErrNoSpace, err)
	}
	return space.Qualify(in, name), nil
}

// ValidatePrefix checks a qualified prefix. Every name and prefix from a client passes through it on its way to the core,
// which takes one that is reserved for its own.
func ValidatePrefix(qualified string) error {
	switch in, plain := space.Split(qualified); {
	case len(in) > space.MaxName:
		return NoSpace(in)
	case strings.HasPrefix(plain, ReservedPrefix), strings.HasPrefix(plain, KeysPrefix), strings.HasPrefix(plain, logs.Records):
		return errReserved
	case len(plain) > MaxName:
		return fmt.Errorf("%w: a prefix is at most %d bytes, not %d", ErrInvalid, MaxName, len(plain))
	}
	return nil
}

// ValidateName is ValidatePrefix for the name of an object.
func ValidateName(qualified string) error {
	if n := len(Plain(qualified)); n == 0 || n > MaxName {
		return fmt.Errorf("%w: a name is 1 to %d bytes, not %d", ErrInvalid, MaxName, n)
	}
	return ValidatePrefix(qualified)
}

// Plain undoes Qualify.
func Plain(qualified string) string {
	_, name := space.Split(qualified)
	return name
}

// Within applies a function of plain names to a qualified one.
func Within(qualified string, rename func(string) string) string {
	in, plain := space.Split(qualified)
	if renamed := rename(plain); renamed != plain {
		return space.Qualify(in, renamed)
	}
	return qualified
}

// Quote puts a qualified name into a message.
func Quote(qualified string) string {
	in, name := space.Split(qualified)
	if logs.IsRecord(name) {
		return "a record of the log " + Quote(Within(qualified, logs.Owner))
	}
	if in == "" {
		return fmt.Sprintf("%.80q", name)
	}
	return fmt.Sprintf("%.80q in space %q", name, in)
}
