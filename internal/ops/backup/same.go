package backup

import (
	"bytes"
	"time"

	"github.com/theseus-mem/theseus/client"
	"github.com/theseus-mem/theseus/internal/core/logs"
)

// placeState is a place as the cluster or a backup has it.
type placeState struct {
	objects map[string]client.Object            // and logs' heads
	entries map[string]map[string]client.Object // see cutEntries
}

// sameAs reports whether an object or a log that both have is as it was. Restores and dry runs go by this alone.
// It allows for the time that a restore's write, and each read, may add to an expiry.
func (is placeState) sameAs(was placeState, name string) bool {
	a, b := is.objects[name], was.objects[name]
	if !logs.IsHead(name) {
		return bytes.Equal(a.Value, b.Value) && a.Expires.Sub(b.Expires).Abs() <= callTimeout
	}
	return is.head(name).SameAs(was.head(name)) && is.hasEntriesOf(was, name) && was.hasEntriesOf(is, name)
}

func (is placeState) head(name string) logs.Head {
	h, _ := logs.Decode(is.objects[name].Value)
	return h
}

// hasEntriesOf goes by numbers, as a restored log has other names. An entry that is about to expire may have gone by itself.
func (is placeState) hasEntriesOf(other placeState, head string) bool {
	ours, theirs, has := is.head(head), other.head(head), map[int64]bool{}
	for name := range is.entries[head] {
		index, _ := logs.Index(name)
		has[ours.Number(index)] = true
	}
	for name, entry := range other.entries[head] {
		index, _ := logs.Index(name)
		if !has[theirs.Number(index)] && (entry.Expires.IsZero() || time.Until(entry.Expires) > 2*dateSlack) {
			return false
		}
	}
	return true
}
