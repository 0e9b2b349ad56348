// Package auth decides who may do what. docs/security.md has the rules.
//
//	Keyring      a server's keys, read again when their file changes; TLS and sealed gossip
//	Gate         turns clients' tokens into Passes, and keeps each subject's count
//	Pass         an authenticated client's rights and limits, which a frontend checks for every request
//	Revocations  the subjects whose earlier tokens no longer count
//
// A server without credentials has a nil Keyring and a nil Gate, and its clients
// have nil Passes, which allow everything.
//
// # Tokens
//
// A doubtful claim, such as a repeated one or an exp in milliseconds, gets the token refused.
//
// Once a token has expired by a server's clock, that server starts no request and queues no watch event for it. An answer that is
// under way has 20 s to be read. Watches that a connection's new token doesn't cover end at their next event. A token is denied a
// space that it doesn't name, whether or not that exists. No token chooses a log entry's writer or time.
//
// To let a token own an object, the server reads the object and its lock. Later calls cost no more round trips, except the first
// through another server. An owner can renew for as long as its token counts.
//
// # What the limits count
//
// A subject's limits cover all its tokens, connections and protocols. Beside what docs/security.md lists:
//
//   - requests: 64 more HTTP connections get one request each.
//   - lists: 32 times as many replays of places are allowed.
//   - bytes: four times as much may wait in Redis pipelines.
//   - requests_per_s: a call for the status or the spaces counts as 20.
//   - bytes_per_s: also what was read for a watch and not sent, the value that a change of expiry stores again, the values that a
//     withdrawal or a refused snapshot reads, and those that a commit reads beyond 2 MiB.
//   - new_names_per_s: deletes of names that don't exist count too. The withdrawal of a commit counts as one of its writes.
//
// Listings and reads of places also draw on a second allowance of requests_per_s, by the work that they cause. A subject that
// overdraws it is refused those, and nothing else. A page has at most half of requests_per_s names, or 1,000. Keeping its watched
// places up to date draws on a third, of eight times as many reads. While that is overdrawn, the places that nobody else watches
// are late, and skip values.
//
// On each server, a subject's updates, snapshots and commits may read 16 MiB of large values at a time, and store 6 MiB. The rest
// wait for their turn, for up to half of their time limit or 5 s. Reads that fail under a time limit of less than 2 s are charged
// by an estimate. Beyond ten times its requests_per_s, and at least 20,000 a second, a subject's connections are slowed down. That
// counts pings and refused requests too.
//
// # What closes a connection
//
// On every port, a connection is closed after about 128 TLS records that carry no data, such as key updates. Each MiB of data
// allows one more. A WebSocket is closed if it sends over 32 pings, pongs or empty frames at once, or 10 a second after that, or if
// its hello takes over 512 frames. An HTTP request may have 100 headers, and a refused token ends its connection.
package auth
