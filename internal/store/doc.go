// Package store keeps one server's objects, records and identity on disk.
//
// It is a log with an index in memory, as in Bitcask. Changes are queued (queue.go), and one goroutine
// appends them to the log in groups, with one fsync for each (writer.go). The changes between
// two calls of Flush always share a commit, and a commit is atomic. The index (index.go) has each object's
// head: its tag, its checksum and the place of its value. So a read is one system call (read.go).
//
// The log is cut into segments (segment.go). In the background, the index is written out as a checkpoint
// (checkpoint.go), and the cleaner empties old segments for reuse (clean.go). A start loads the
// checkpoint and replays the tail of the log, which is the part that follows it (open.go).
//
// # Invariants
//
//   - After a crash the disk holds a prefix of what was queued, which includes
//     everything that was reported Synced.
//   - After the first failed write or fsync nothing more is written or acknowledged
//     (health.go). The kernel may have dropped the dirty pages, so a retry proves nothing.
//   - A segment is reused only when no synced head points into it, and it is in no checkpoint's tail.
//   - Nothing is forgotten silently. Commits are numbered, and a checkpoint lists its parts. A disk
//     that has lost only its latest commits opens with a lower Progress, which peers notice.
//   - A value is returned only if it passes its checksum. A scrub reads the values
//     that nobody else does (scrub.go).
//
// # What trouble costs
//
//   - The system refuses an operation (ErrFailing, ErrFull). That says nothing
//     against the data. The store stops, and the disk stays as it is.
//   - One value of a commit is damaged, or one page of its values. The store rebuilds it (parity.go).
//   - More is damaged, or a segment before the tail is lost (ErrBadValue). The
//     store has the tags and carries on, and its owner fetches the values from a peer.
//   - The disk refuses to read a value (UnreadableError). Likewise, but the store keeps the bytes (unreadable.go).
//   - A page of the tail can't be read. The next commit has its tags and records too (echo.go).
//   - One copy of the checkpoint is damaged, unreadable or lost. That costs nothing.
//   - A shard's part is damaged in both copies. The store opens without that shard's ShardRecord.
//   - The summary is damaged in both copies, or the tail has a gap, or a lasting bad sector that may hide one (ErrDamaged).
//     Any shard may have forgotten something. The disk is for SetAside, and OpenRemains can still read it.
//
// # What the server then does
//
// For each thing that a server may find:
//
//   - A value that it can't read: It goes on voting, and rebuilds the value from parity or fetches it from a peer.
//   - A bad sector that may hide a commit in the tail of its log: It takes that commit's tags and records from the next, which
//     usually repeats them (journal/bugs/bad-tail-sector-crash-loop.md). Otherwise it exits with an error. After five such starts
//     in a row, on a disk that works otherwise, the tail counts as damaged.
//   - One file missing, cut short or corrupt, other than its identity and the tail: It keeps its id and all its votes, and
//     fetches the values that it lost.
//   - A shard's part damaged in both copies of its checkpoint: It never votes as that member of that shard again, and may join it
//     as a newcomer. recover can use what is left.
//   - Its disk rolled back, and no peer knows: It catches up before it votes.
//   - Its disk rolled back, and a peer knows; or damage to a tag or a record in the tail, or to the start of both copies of its
//     checkpoint: It moves the disk to set-aside/, and joins as a new server. recover reads the sound parts. The disk is kept
//     until every shard of its cluster has all its copies and can read its objects. On a nearly full server it goes shard by
//     shard, as the new copies are finished. If one of them would not fit, the server takes no shard, and waits for room.
//   - A twin, started from a copy of its disk: One or both join as new servers.
//   - Another build's format, or a file operation that the system refuses: It exits with an error, and keeps its data and its id.
//   - Its disk filled by another program, failing, or stalled: a write takes 10 s and a second for each 128 KiB, or a read takes
//     60 s: It acknowledges nothing more, keeps its data, and exits with an error.
//
// The tail of the log is what follows the last checkpoint, which is at most ten minutes old. A missing or short file is found at
// the next start.
//
// A disk keeps parity (journal/bugs/lone-damaged-write-after-power-cut.md), from which it rebuilds any one new value of a commit,
// or one page if it is nearly full or has under 2 GiB free. A commit of under 2 KB shares its page with its parity.
//
// # A full server
//
// The disk counts as 100% full when only a reserve and a margin are free. The reserve is about 40 MiB, or more with much data. The
// margin is an eighth of the disk, and 2 GiB at most. At 100%, conditional calls and all writes with transactions may wait their
// turns, even deletes, since each takes room for half a minute. A server begins at least 400 a second with short names, and more on
// a larger disk.
//
// It then refuses puts of a larger value, and in the end every put, and deletes of names that don't exist. As a stand-in, it stops
// copying. When --names-mb is used up, it refuses puts of new names, and at 125% deletes of names that don't exist. The room of
// deleted names comes back only while all of their shard's members are up.
package store
