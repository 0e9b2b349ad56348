// Package web is the HTTP frontend.
//
// # Writes with an id
//
// A write has an id if it has an Idempotency-Key, or if it comes from a browser and has followed the redirect. A browser is known
// by Origin, or by a User-Agent that starts with Mozilla/.
//
//   - A key has 1 to 255 bytes. It counts for one subject and one object or log, or for a transaction's place and its first
//     step's object, and is kept for 10 minutes. With other arguments it is refused, with 422.
//   - A repeat of a write that succeeded gets the same answer. One of a write that its object turned down gets 412 or 409,
//     perhaps without the object.
//   - Where another write would get 503 or 507, it gets 504, since an earlier copy may have been applied. Any other refusal, such
//     as a 401, speaks only for that copy.
//   - It runs as an update, so a put takes two round trips, and gives no ETag to a token that can't read. A key takes two more,
//     counts as a new name, and needs room and a confirmed cluster clock.
//
// A copy that comes over 10 s after the first may end as unknown, unless it has a key and the first was answered. So may any
// write with an id from before a recovery of its shard, even if it was answered, or in the 12 s after one.
//
// # Refusals and closed connections
//
// A request is refused if it has a parameter that is unknown or doesn't parse, or if it is a write with a header that can't be
// honoured, such as Content-Range.
//
// A server that is leaving learns its load balancer's period from the checks of /readyz, and doesn't linger if there are none. In
// its last second, each answer ends its connection. One that has reached no majority for a few seconds closes its connections, and
// new ones after their first failed call.
package web
