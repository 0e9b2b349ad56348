package reconfig

import "github.com/theseus-mem/theseus/internal/core/register"

// A recovery must tell a write that was flushed from an acknowledged one that its survivor has missed. Horizon.Cutoff
// can't, since any retry raises it for the whole shard. So a flush leaves a tombstone on each member. Once that has been collected, Horizon.Collected says as much.

// FlushRecord names that tombstone. Its time is above the tags of the named object's flushed writes.
func FlushRecord(name string) string { return register.InternalPrefix + "-x " + name }

// NoteFlush is for a member that has just read the object, and so has missed no acknowledged write.
func (l *local) NoteFlush(name string, time uint64) {
	if time > l.record.Horizon.Collected {
		l.copy.Keep(FlushRecord(name), register.Version{Tag: register.Tag{Time: time, Seq: 1}, Value: register.Value{Deleted: true}})
	}
}
