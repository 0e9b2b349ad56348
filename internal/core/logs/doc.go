// Package logs is how a log is kept: as records of a sequenced place, under names that clients can't give.
//
// A log has one head (head.go), and a record for each entry (entry.go). To the rest of the core those are objects, and so they are stored,
// copied, repaired, expired and recovered like any other. Only a place's sequencer writes them (update/log.go), and no prefix of a client's covers them.
//
// A trim moves the head, and the sequencer deletes the
// entries afterwards. A server replays each log once for all its followers. One that falls behind reads pages of entries instead,
// so nothing queues for it. The journal (journal/logs.md) has the reasons.
//
// # Corner cases
//
// docs/conditions.md has the main promises. These are the rest.
//
//   - A follower whose next entry was trimmed, or has expired, is told the number at which the log goes on, unless it has asked to skip gaps.
//     A time to live that has been shortened leaves such a gap in the middle.
//   - If the log was deleted or restored, or its shard was recovered, a follower is told that the log is gone, even if a new one has the same
//     name. One that hadn't reached any of its entries waits for the new log.
//   - A slow follower loses nothing that the log still keeps, and holds up no writer and no other follower.
//   - An entry never changes. Its writer and its time come from the servers, and only an administrator's restore can state them.
//     Without credentials the writer is empty.
//   - Its time is the cluster clock's, so no append is taken while that is unconfirmed. Only the numbers give the order.
//   - An entry goes only by a trim, the log's retention or DeleteLog. Its time to live is the one that the log had when it was
//     appended.
//   - Under --survive region, nobody is shown an entry before two regions have it.
//   - A trim takes effect at once, however many entries it drops. Their room comes back at a few thousand entries a second, even
//     if servers die meanwhile; after a recovery, from the log's next write on. While that is under way for some 200 logs of one
//     place, trims of others there may be refused as unavailable.
//   - Each entry takes as much room as an object. A log with no entries left still has one small record, until DeleteLog.
//   - A backup has each log as it was at its place's moment. A restore counts a log as one object, and brings it back whole, with
//     its numbers, writers, times and retention. Both hold whole places in memory, logs included. While a server of release 0.4
//     runs, calls on logs are refused. After the first log, its servers and backups are.
//
// Followers are in no order with watchers, though a read that starts after an entry has arrived sees that entry's transaction.
//
// What a recovery leaves out of a log is saved under lost+found/. theseus copy-back SAVED NAME copies that to an object, but
// nothing puts it back into the log.
//
// If no member can read the head, the log stops until put-back rebuilds that from the entries. Followers
// are told that the log is gone. It may have lost its retention, and if it had been trimmed it may be numbered anew.
package logs
