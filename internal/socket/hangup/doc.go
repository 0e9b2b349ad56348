// Package hangup tells whether a caller has given up on the requests that are waiting in its connection.
//
// A server that was frozen finds such requests when it wakes. To start a write then could undo a later one, which
// the caller has made elsewhere. TCP doesn't tell a caller that has gone from one that has only closed its side and
// awaits the answers, so the kernel's times decide: the second closes as it sends, and the first after waiting in vain.
//
// # Which writes are refused
//
// A server on Linux 4.6 or later starts no write whose caller has closed the connection after waiting for it. A caller that
// closes its own side as it sends is still served, unless it is still sending when a command has had no answer for 250 ms. Over
// TLS, that must be within 20 ms and a round trip of the server's last bytes, unless it speaks Redis or HTTP to a server that
// isn't stalled. A Redis or HTTP write is also unavailable if it may have waited at a frozen server for about a second, or if 16
// KiB lay unread there for 100 ms and a close follows. So is a Redis write whose pipeline has stood still for a second, with some
// of it unread and no answer to send. If writes are under way, as in a DEL of thousands of keys, the server first reads ahead, up
// to 64 MiB. They go on unless it finds a close, even of one side, or runs out of room, of which all connections share 128 MiB.
// Once a write has seen its caller wait for 250 ms, any close before the next answer counts, whatever was sent with it. So it
// does once any Redis command on keys has been read and has waited that long, unless unread answers hold it up. So does a close
// after a freeze of a second, behind input that came in several packets.
package hangup
