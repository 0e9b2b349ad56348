package logs

import (
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/space"
)

// The names of records are part of the disk and backup formats. A head sorts before its entries.
const (
	// Records starts them all.
	Records = "\x00\xfftheseus\x02"
	// Beyond sorts after every record.
	Beyond = Records + "\xff"

	heads   = Records + "a"
	entries = Records + "e"
	end     = "\x00" // of a log's name, which has none
)

// ValidName reports whether a log may have that name, whatever its length. A brace must begin a {tag}.
func ValidName(log string) bool {
	return !strings.Contains(log, end) && (hasTag(log) || !strings.Contains(log, "{"))
}

// hasTag looks beyond the name, since a name that is only a {tag} is its own place too.
func hasTag(log string) bool { return space.PlaceOf(log+end) != log+end }

// stem is a log's part of its records' names. A log with no {tag} gets one of its own, so that its records are one place.
func stem(log string) string {
	if hasTag(log) {
		return log + end
	}
	hash := fnv.New64a()
	hash.Write([]byte(log))
	return fmt.Sprintf("%s%s{%016x}", log, end, hash.Sum64())
}

// HeadName is the name of a log's head.
func HeadName(log string) string { return heads + stem(log) }

// Heads is the prefix of the heads of the logs whose names start so.
func Heads(prefix string) string { return heads + prefix }

// Prefix covers a log's entries, and in a Span its head too.
func Prefix(log string) string { return entries + stem(log) }

// EntryName is the name of the entry at an index. The names sort as the indexes do.
func EntryName(log string, index uint64) string { return fmt.Sprintf("%s%016x", Prefix(log), index) }

// IsRecord reports whether a name or a prefix comes from this package.
func IsRecord(name string) bool { return len(name) > len(Records) && name[:len(Records)] == Records }

// IsHead reports whether name is that of a head.
func IsHead(name string) bool { return strings.HasPrefix(name, heads) }

// Index undoes EntryName.
func Index(name string) (index uint64, isEntry bool) {
	const digits = 16
	if !strings.HasPrefix(name, entries) || len(name) <= len(entries)+digits {
		return 0, false
	}
	index, err := strconv.ParseUint(name[len(name)-digits:], 16, 64)
	return index, err == nil
}

// Owner is the log that a record belongs to. Any other name is its own.
func Owner(name string) string {
	if IsRecord(name) {
		name, _, _ = strings.Cut(name[len(heads):], end)
	}
	return name
}

// BeyondLog sorts after an entry and the rest of its log's, and before any other log's that follow.
func BeyondLog(entry string) string { return Prefix(Owner(entry)) + "\xff" }

// A Span is the names that a prefix covers. A client's prefix covers no record.
type Span struct {
	Prefix   string
	WithLogs bool // and the records of the logs whose names start so
}

// Runs lists, in order, what the span's names start with.
func (s Span) Runs() []string {
	switch own := s.Prefix; {
	case strings.HasPrefix(own, entries):
		return []string{HeadName(Owner(own)), own}
	case !s.WithLogs || strings.HasPrefix(Records, own):
		return []string{own}
	case own < Records:
		return []string{own, heads + own, entries + own}
	default:
		return []string{heads + own, entries + own, own}
	}
}

// HasRecords reports whether the span may cover any.
func (s Span) HasRecords() bool { return s.WithLogs || IsRecord(s.Prefix) }

// Covers reports whether name is in the span.
func (s Span) Covers(name string) bool {
	switch {
	case !IsRecord(name):
		return strings.HasPrefix(name, s.Prefix)
	case s.WithLogs:
		return strings.HasPrefix(Owner(name), s.Prefix)
	case IsHead(name) && strings.HasPrefix(s.Prefix, entries):
		return Owner(name) == Owner(s.Prefix)
	}
	return IsRecord(s.Prefix) && strings.HasPrefix(name, s.Prefix)
}
