// Package resp is the frontend for Redis clients.
//
// It takes redcon's parser and encoders but not its server, which buffers
// without bound in both directions and has no write deadline.
//
// # Corner cases
//
// docs/conditions.md has the main promises. Commands that wait for one key may take effect at one moment, and fail together.
//
//   - A command with no key, such as PING, comes after everything before it and before everything after it.
//   - If the cluster can't serve a new subscription for now, the connection ends with no reply, so that your library subscribes
//     again. One beyond your token's rights or limits gets an error.
//
// EXEC may answer null although nothing has changed, if it watched an absent key while its shard dropped tombstones. For a token
// that can write none of its keys, it may overlook that an absent one came and went. If WATCH can't read its keys, only EXEC says
// so. A server that stops, or whose client's token ends, allows 2 s for an open WATCH or MULTI to reach its EXEC, and refuses
// that. No server can tell that a new connection carries on a lost one's transaction. While a server is short of memory for
// queued commands, a MULTI of over 16 KB that is idle for a second may end as UNAVAILABLE.
//
// Up to 1,024 commands that wait for one key are merged into one request, and a pipeline runs up to 128 keys at once. In a space
// with transactions, MGET, EXISTS and DEL take the keys of each place at one moment, up to 128 at a time. EXEC takes one round trip
// if it only reads, or only sets and counts, and two if it needs a key's old value. In a pattern of PSUBSCRIBE, a * in place of the
// database stands for the selected space only.
package resp
