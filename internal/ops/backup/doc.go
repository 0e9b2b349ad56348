// Package backup copies a running cluster's objects to a folder, object storage or a pipe,
// and back into any cluster. It also deletes a prefix, as a restore may. It works as a client, and asks the servers only to keep versions from falling.
//
// A backup is a fuzzy dump, not a snapshot. It lists the names, and then reads each
// object atomically, while applications go on writing. In a space with transactions, each place is a snapshot.
//
// Invariants:
//   - Each object in a backup is at least as new as it was when the backup began.
//   - An object that a backup lacks was absent at some moment during the backup.
//   - A backup is whole only once its checksums are there. They are written
//     last, and a restore verifies all of them before it writes anything.
//
// # Details
//
// docs/operating.md has the main rules.
//
//   - A request to object storage is repeated for five minutes through lost replies, conflicts, throttling, cut downloads and
//     stalls of a minute. It never goes on without credentials.
//   - Of two backups that begin in one path together, at least one fails. That needs storage that heeds If-None-Match, or else
//     refuses it with 501 and lists new objects at once.
//   - A restore gives a new space its list of regions if the cluster has them all, and says so if not. The default space keeps the
//     cluster's own.
//   - Versions don't fall even for names that the backup lacks, such as locks. That waits some 15 s for a name that has just been
//     deleted. An object that the restore keeps has its own version.
//   - A restore that replaces refuses an empty prefix, and one under which the backup has nothing. A delete refuses an empty
//     prefix, and changes a place with transactions 128 names at a time. Both leave lost+found/ alone, except for a delete whose
//     prefix starts with it.
//
// In a space with transactions, a restore goes by the state of each place:
//
//   - If it only lacks objects, it is completed.
//   - If it has a changed object, keep leaves it, and names it if something is left out. overwrite restores it.
//   - If it has an object that the backup's copy lacks, keep leaves it, and overwrite changes nothing anywhere.
//   - If it has objects beyond the backup's prefix, keep leaves it, and overwrite restores that part.
//   - If it is given a new object during the restore, both leave it, and name it. overwrite then fails.
//
// A place is closed while it is written: its reads, updates and transactions are unavailable, and its watches wait. A second run
// finishes each closed place as it was begun, and so must have the same backup and prefix, unless it overwrites all that was begun.
package backup
