// Package catalogue is the list of a cluster's spaces, as servers agree on it, store it and pass it on.
// node/catalogue.go has the protocol.
//
// A space is a run of shard numbers, and its names hash within that run. init makes the default space, and others are added at
// the end, so a name's shard never changes. Clients send a name qualified by its space. The relay takes that off, and inside a
// shard names are plain.
//
// The catalogue lists the spaces, with each shard's first members. It is one hidden object in the default space, changed by
// compare-and-swap. Every server also keeps it on its disk and gossips it, so a space serves without the default one. A server
// that has not heard of a space reads the object before it says that there is none. Only the default space's members vote on the
// cluster clock and on the number of copies. But any shard's majority can date objects, so the clock asks every space which times
// are in use.
//
// A first member founds its copies, empty, when it learns of the space. It must do so exactly once:
//
//   - It is named only after a durable pledge, and can't finish a drain until it knows the catalogue's next version.
//   - It syncs the shards' records before the catalogue.
//   - A disk that may have gone back is proven only after it has read the object. So a space that it had forgotten is founded
//     while it is unproven, and those copies catch up before they vote.
//
// The journal (journal/spaces.md) has the reasons, and what a recovery does to the catalogue.
package catalogue
