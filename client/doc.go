// Package client is the Go client for Theseus.
//
//	c, err := client.Dial(ctx, "theseus.example.com:7400", client.WithRegion("a"))
//	version, err := c.Put(ctx, "plaza/ball", []byte("3,4"))
//	object, err := c.Get(ctx, "plaza/ball")
//
// A Client holds one connection, to a server of its own region, and moves by
// itself as servers come and go. If it keeps to names with one {tag}, it moves to the
// server that holds them. WithRouting connects it to every server of its region instead.
//
// Its calls on one object take effect in the order in which they were made, even if they
// overlap: see Go. When its server fails, it finishes the calls under way through another, and each
// write takes effect once. A call whose context has no deadline gives up after five seconds.
//
// # The order of calls, in detail
//
// docs/conditions.md has the main rules. One client, in Go, TypeScript or C#, also keeps these:
//
//   - Once any of its calls or watches has shown a state, or an absence, none shows an older one, even if it was under way. But a
//     put returns its own version, though a watch may have shown a later one.
//   - Watchers see its stream of puts only go forward, and then its delete.
//   - A put that it replaces before that takes effect succeeds with the later one. Only its own reads can see the value, and the
//     version matches no condition.
//   - Its calls of Update on one object share a write, as those puts do, and aren't each other's rivals. In a backlog, those whose
//     time is nearly up may be unavailable a little sooner, so that the others get through.
//   - A call that fails, other than as outcome unknown, changes nothing, and the later calls go ahead.
//   - A call that has ended is sent again only to settle an attempt that is in doubt. One that never left the client is
//     unavailable.
//   - Calls on different objects don't wait for each other. A GetMany is one call on all its objects: watches, places and
//     listings wait for it, as do the answers to a later write of one of them and to the calls behind that write. If such a
//     call's deadline comes first, a write ends as unknown, and a read as unavailable.
//   - A listing settles what it gives once its last page has been taken. Calls of Go's ListPage make one listing if one client
//     takes each page once. A client refuses a cursor after 1,024 newer unfinished listings, unless it is Unordered.
//
// A write whose outcome is unknown never undoes a later write of its client. It takes effect at most once, after every earlier
// call that succeeded, and before the next write that succeeds. Until that write, a read may miss it. Writes that were merged
// into one request end as unknown together.
//
// That has a cost for the next write of the object:
//
//   - Usually it waits for up to 2 s and a round trip, or two round trips for each of up to 16 unknown updates.
//   - If it has waited for half of its time, and other calls are behind it, it may be unavailable, so that a backlog drains.
//   - It is denied if it must withdraw the unknown write, and the token no longer allows that.
//   - If it was already under way, and ends as unknown, it makes a put before it unavailable, if that has done nothing.
//   - If the client has over 10,000 unknown writes, or 32 MiB, in one space, it waits, even for another object there, until a quorum
//     has settled some.
//   - An update that comes over 10 s after an unknown put or delete, which no read shows to be stored or overwritten, is unavailable
//     until every member answers, or has been replaced by a complete copy. A plain write ends that wait. Beyond 5,000 such puts
//     or 16 MiB, a few other names wait too: one in 20,000 after 100,000 puts.
//
// A client that is dialled Unordered still has its owners fenced, and its watches show nothing older than a call that has
// returned.
//
// # Watches and listings, in detail
//
//   - Each state of a watch is one that a read could have returned, and the first is from a read that began after the call.
//   - After a move or a reconnection, the watch of a place is sent only what has changed. Calls and small objects don't wait for a
//     value of over 8 KB, except that the first batch, and a transaction, come whole.
//   - A client that watches a place with transactions can get its own answers there up to a batch later. If its calls of GetMany keep
//     overtaking that watch, its calls there pause until the watch has caught up, for a second at most.
//   - A name that a listing leaves out was really absent at some moment, and stays absent until it is written again. One that is
//     listed stays until it is deleted or expires.
package client
