// Package health keeps one estimate of how soon each other server will answer. Routing,
// the choice of a quorum, hedging and the choice of a source for a copy all read it.
//
// An estimate has three inputs, as in Prequal (Wydrowski et al., 2024) and C3 (Suresh et al., 2015):
//
//   - the round trip that the network has measured;
//   - the Load that the server reports, on each of its heartbeats and replies;
//   - the requests in flight to it, if they are overdue, and how long it has been silent since.
//
// All of this is a hint. A wrong estimate costs time or bytes, and never an answer.
// A Judge finds out whether its own server is sick. Whether a member is dead is decided by package detector.
//
// # Sick and strained servers
//
// Each server sends probes to a few servers of every region, over the connections that carry values. Its lateness is how much
// longer than their quickest these take, plus the time of its syncs. Each answer brings the peer's own lateness. A server is sick
// while it is much later than the median of its region, so one rule covers its CPU, its disk and its link, and a slow region
// condemns nobody.
//
// It says so in gossip. Relays, quorums, sequencers and copies then avoid it, and it sends its clients away. If that lasts, the
// plan treats it as leaving, as long as few others of its region are out and the rest have room. It goes on probing, and gets
// shards again after a probation that grows with each relapse. The journal (journal/sick-servers.md) has the reasons. Long before
// that, a server that is a little later than its neighbours is strained: it sends only its clients away
// (journal/starved-servers.md), which is often all that it needs.
//
//   - A server with 100 or more of our clients is strained if its CPU or its link makes it 10 ms late, plus twice the lateness of
//     the others in its region. It sends those clients to its neighbours, and keeps its shards. Up to a third of a region does
//     so, while the rest have CPU to spare. The clients return once it has been prompt for 30 s, which doubles with each relapse,
//     or sooner if the rest fall behind. If its timers are still 20 ms late without them, it is sick.
//   - A server is sick if its exchanges with most of its peers, and its syncs, together take 50 ms longer than they should, plus
//     twice the lateness of the others in its region. Under load it is found within about 3 s.
//   - A link that flaps is found at its second outage. One that only loses packets is found in 10 s or more, if one exchange in
//     twenty is held up (journal/sick-servers.md).
//   - Calls go around it wherever the shard has a healthy majority. Our clients move to a neighbour, and leave the region only if
//     the server is cut off, flaps, or stays short of CPU or network.
//   - If it stays sick, its shards move by ordinary handovers. So a wrong verdict costs copying, and never an answer.
//   - Nobody is evicted because a whole region is slow, for being busier than its neighbours, or for a fault on the way to only a
//     few peers. A server that is copying shards in is not judged, unless its link is late while it carries under 0.5 MB/s of
//     copies.
//   - status and a restart's turn count no vote from a server whose syncs take 2 s. Two members that can't hear each other are no
//     majority, though only servers that share a shard with either can tell.
//
// # Slow regions
//
// A server also compares itself with the other regions. If most of a region lags, it is left out of the clients' advice, and
// keeps its seats. Starved servers fall silent in turn. So heartbeats say how late their sender's timers are, and a member is
// voted out promptly only if some neighbour of it runs on time. See the journal (journal/slow-regions.md).
//
//   - A server lags if its CPU or its link makes it 150 ms late, plus twice the lateness of the other regions, or if its syncs
//     take a second and theirs don't. A region is slow while most of its servers lag. Under load that is found in 2 to 4 s, and a
//     loss of CPU in under 2 s.
//   - Our clients then go to the other regions, if most of those are well and have more servers. Calls that began before they
//     left may fail. Redis, HTTP and pinned clients stay, and /readyz still answers 200.
//   - They return 8 s after it has recovered, or up to 10 minutes after relapses. They also return if the others are saturated or
//     late for 6 s.
//   - They stay in a region that is only overloaded: one that finishes more work than the others, and over half of what it used
//     to, with no less CPU. They also stay in a home whose only fault is a slow way to the other regions.
//   - A space with its home there is still served there, so its calls stay slow, and gain a trip between regions.
//   - The region keeps its seats. While it alone is starved of CPU, a server must be silent for 10 s to be voted out, except as
//     another home's far copy.
package health
