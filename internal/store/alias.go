package store

import (
	"maps"
	"strconv"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// An alias may be the last copy of a value that the disk refuses to read. Early releases take such a value for
// a write that never finished, and give it up. But every release refuses a disk that has a record of an unknown kind,
// and names that record. So each alias has a record, which is set and deleted in the same commit as the alias.
//
// See journal/bugs/downgrade-retracts-saved-version.md.
const aliasRecordPrefix = "saved unread in shard "

func aliasRecord(o object) string {
	return aliasRecordPrefix + strconv.Itoa(int(o.shard)) + ": " + o.name
}

// aliasOfRecord is the inverse of aliasRecord.
func aliasOfRecord(key string) (object, bool) {
	rest, ok := strings.CutPrefix(key, aliasRecordPrefix)
	digits, name, _ := strings.Cut(rest, ": ")
	shard, err := strconv.ParseUint(digits, 10, 32)
	return object{quorum.Shard(shard), name}, ok && err == nil
}

// aliases lists the objects that have such a record.
func (x *index) aliases() map[object]bool {
	found := map[object]bool{}
	for key := range x.records {
		if o, ok := aliasOfRecord(key); ok {
			found[o] = true
		}
	}
	return found
}

// recordAliases adds the changes of those records to the batch. An alias ends when it is
// replaced or removed, or when the cleaner has read its value and moves it.
func (w *writer) recordAliases() {
	end := func(o object) {
		delete(w.aliases, o)
		w.batch = append(w.batch, &change{kind: deleteRecord, object: object{name: aliasRecord(o)}})
	}
	for _, c := range w.batch { // as it was before this loop
		switch {
		case c.aliasOf != "":
			w.aliases[c.object] = true
			w.batch = append(w.batch, &change{kind: setRecord, object: object{name: aliasRecord(c.object)}, data: []byte{}})
		case (c.kind == putObject || c.kind == removeObject) && w.aliases[c.object]:
			end(c.object)
		case c.kind == dropShard:
			for o := range w.aliases {
				if o.shard == c.shard {
					end(o)
				}
			}
		}
	}
}

// withoutAliases returns the records that SetRecord has stored.
func withoutAliases(records map[string][]byte) map[string][]byte {
	records = maps.Clone(records)
	maps.DeleteFunc(records, func(key string, _ []byte) bool { return strings.HasPrefix(key, aliasRecordPrefix) })
	return records
}
