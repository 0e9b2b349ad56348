// Package logs is how a log is kept: as records of a sequenced place, under names that clients can't give.
//
// A log has one head (head.go), and a record for each entry. Records are stored, copied, repaired and expired as
// objects are. Only a place's sequencer writes them (update/log.go), and no prefix of a client's covers them.
package logs

import (
	"fmt"
	"strconv"
	"strings"
)

// These are under register.InternalPrefix. A head sorts before its entries.
const (
	records = "\x00\xfftheseus\x00l"
	heads   = records + "a"
	entries = records + "e"
	all     = records + "*" // only a prefix

	end = "\x00" // of a log's name, which has none

	// Beyond sorts after every record.
	Beyond = records + "\xff"
)

// HeadName is the name of a log's head. That of a prefix covers the heads of the logs under it.
func HeadName(log string) string { return heads + log }

// Prefix covers a log's head and its entries.
func Prefix(log string) string { return entries + log + end }

// EntryName is the name of the entry at an index. The names sort as the indexes do.
func EntryName(log string, index uint64) string {
	return fmt.Sprintf("%s%s%s%016x", entries, log, end, index)
}

// WithLogs covers what prefix does, and the records of the logs whose names start so.
func WithLogs(prefix string) string { return all + prefix }

// IsRecord reports whether a name or a prefix comes from this package.
func IsRecord(name string) bool { return len(name) > len(records) && name[:len(records)] == records }

// IsHead reports whether name is that of a head.
func IsHead(name string) bool { return strings.HasPrefix(name, heads) }

// Index undoes EntryName.
func Index(name string) (index uint64, isEntry bool) {
	rest, isEntry := strings.CutPrefix(name, entries)
	if !isEntry {
		return 0, false
	}
	_, digits, _ := strings.Cut(rest, end)
	index, err := strconv.ParseUint(digits, 16, 64)
	return index, err == nil && len(digits) == 16
}

// Owner is the client's name or prefix that one of this package's was made from. It decides the place, the shard
// and the rights that are needed. Any other name is its own.
func Owner(name string) string {
	if IsRecord(name) {
		name, _, _ = strings.Cut(name[len(heads):], end)
	}
	return name
}

// Visible is what a record is called once it has been saved as an object. A log's entries still sort in order. Any other name is its own.
func Visible(name string) string {
	if index, isEntry := Index(name); isEntry {
		return fmt.Sprintf("%s/entry-%016x", Owner(name), index)
	} else if IsHead(name) {
		return Owner(name) + "/head"
	}
	return name
}

// BeyondLog sorts after an entry and the rest of its log's, and before any other log's that follow.
func BeyondLog(entry string) string { return Prefix(Owner(entry)) + "\xff" }

// Runs lists, in order, what the names that prefix covers start with.
func Runs(prefix string) []string {
	switch own, withLogs := strings.CutPrefix(prefix, all); {
	case withLogs && strings.HasPrefix(records, own):
		return []string{own}
	case withLogs && own < records:
		return []string{own, heads + own, entries + own}
	case withLogs:
		return []string{heads + own, entries + own, own}
	case strings.HasPrefix(prefix, entries):
		return []string{HeadName(Owner(prefix)), prefix}
	}
	return []string{prefix}
}

// Covers is strings.HasPrefix(name, prefix) for a place that may have logs.
func Covers(prefix, name string) bool {
	if own, withLogs := strings.CutPrefix(prefix, all); withLogs {
		return strings.HasPrefix(Owner(name), own)
	}
	if IsHead(name) && strings.HasPrefix(prefix, entries) {
		return Owner(name) == Owner(prefix)
	}
	return strings.HasPrefix(name, prefix) && IsRecord(name) == IsRecord(prefix)
}
