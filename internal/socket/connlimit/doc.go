// Package connlimit bounds what connections can take from a server before they have
// authenticated, and keeps file descriptors in reserve for the store and for peers.
// One Limiter covers all of a server's ports. journal/unauthenticated.md has the reasons.
//
// On a server with credentials a connection passes through four states:
//
//	silent       has yet to send a whole ClientHello  costs a descriptor and about 1 KB
//	queued       has spoken, and waits for a slot     the same; its bytes stay in the kernel
//	handshaking  holds a slot; Accept has returned it costs TLS state, buffers and CPU
//	admitted     has shown a token or a certificate   is bounded by its token, or trusted
//
// A full pool never just refuses newcomers, or whoever filled it first could keep
// everyone out. It evicts instead: the oldest waiting connection when descriptors run
// short, and a handshake that has outlasted its grace when others are queued (patience.go).
//
// The queue serves recent callers before its backlog (queue.go), so a backlog of
// attackers delays nobody who comes later.
//
// CPU time is bounded by credit (credit.go). Handshakes that end with no token get a small fixed
// rate, and those that succeed earn more, so a crowd with tokens is not held to that rate.
// All handshakes slow down when the server is busy (pace.go).
//
// On a server without credentials everyone is trusted, so there are no slots, and a
// connection is silent until its first request admits it.
//
// # The numbers
//
// A server keeps at most 16,384 such connections, and runs 512 handshakes at once. Each caller gets 20 s to wait for a handshake,
// 20 s to finish it, and 40 KB. Other servers' addresses go first, and addresses with many unauthenticated connections go last.
// While others wait for a handshake, a caller may have only 1 s to finish its own and show its token. If those others all come from
// such busy addresses, it has up to 10 s, unless they prove to be quick.
//
// A server starts up to 1,000 handshakes a second for each core, and only 200 while it is busy, after a first 256 at the higher
// rate. It keeps 4,096 of its file descriptors for its store and its peers.
package connlimit
