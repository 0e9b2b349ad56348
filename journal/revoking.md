# Revoking tokens

**The problem.** A banned player kept playing until their token ran out. The only cure was to rotate every key.
A ban must reach every server in 2 s, hold for newcomers and through restarts, and be in a backup. A call must not pay for it, and a space with a home must go on serving while the default space is dark.

| option | why not |
| --- | --- |
| an object for each subject, read when it connects | a round trip to the default space for each connection, and for each HTTP request. That space's outage would stop every other, or lift every ban |
| an ordinary object that servers watch | a token that may write `''` could erase it, and a restore that overwrites would lift bans |
| a digest in each server's gossip | each ban would have every server announce itself again, which is the storm of [fleet](fleet.md) |
| a message to every server, with anti-entropy | a new protocol, and durability of its own |
| **one hidden object that every server watches, and a copy on each** | chosen |

None of the others was built.

The list maps a digest of the subject to a time, and copies merge by taking the later. So no order of arrival, old disk, recovery or restore can lift a ban, and a server that knows more than the object writes it back.
A check is one look-up in memory. The copy is saved on the disk, and rides on gossip's exchange at a join, which a server makes before it can serve.
That spared a choice between two bad answers for a newcomer that can't read the object: to refuse everybody, or to refuse nobody.

The first version learnt only from the object and at joins. A tester then cut off a home, which went on serving its players: the ban held at one of its three servers.
So while the object is slow to answer, the server that was asked also sends the change to every member, in a packet of gossip. It doesn't at once, since every server would then know more than the object for a moment, and might write.
At first it sent nothing once the object had the change. But a server can be cut from that object's majority and still reach a home, and [a ban missed it](bugs/ban-misses-half-cut-server.md). So one packet now follows the store too.

**Time.** A token's `iat` has whole seconds, and comes from the login service's clock. The ban covers tokens up to the first whole second that is half a second away, and the call returns only then.
So "revoke, and then sign" works, and the call takes 0.5 to 1.5 s. The time is the median of the servers' wall clocks, since the cluster clock can lead those, and one wrong machine would ban for years or not at all.
A token with no `iat` can't be told from an old one, so it stays refused. One that is dated ahead by a wrong clock at first outlasted the ban, since nothing in it shows that it is old.

| option | why not |
| --- | --- |
| refuse everybody's tokens that are dated beyond an allowance, and have a ban cover that | A fast clock at the login service would lock every player out, where 0.4 ignored the date. "Revoke, and then sign" would wait out the allowance |
| refuse a revoked subject's token for good, if it comes before its date | With a clock that is 2 s fast, no subject could ever come back |
| **a server that saw the token before the ban makes the ban reach its date** | chosen (`auth/ahead.go`). The list only grows, so this is one more merge |

Like the first option, it covers the tokens that were used before the ban. No rule can cover one that wasn't. The dates are in memory, [for 250,000 subjects](bugs/crowd-hides-ahead-token.md), so a restart forgets them until the token comes again.
A server that hears of a ban late may extend it over a token from just after it. That costs the player one more login.

**The bound.** A server can't know when a subject's last token expires, as it never sees those that aren't used. To drop the oldest ban by itself would let a long token come back.
To refuse all tokens from before that ban would cut off backends. So the list holds 20,000 subjects, and an operator says how old a ban may be before it is dropped.

## Figures

Nine servers on three cores, with round trips of 40, 80 and 120 ms, on a busy machine. The time is from the start of the call until an idle connection is ended, at each server.

| | revocations | median | slowest |
| --- | --- | --- | --- |
| a short list | 8 | 152 ms | 234 ms |
| 19,900 subjects (318 KB) | 8 | 218 ms | 335 ms |
| a server frozen just before, each of eight in turn; the last of the others | 8 | 295 ms | 927 ms |

A frozen server refused the subject within 110 ms of waking.

**What it costs.** Each server with credentials keeps one read waiting, as a watch does, and renews it every 1.6 s. With 600 servers that would be about 125 reads a second for each of three members, and each ban would send every server the whole list. Neither was measured at that size.
