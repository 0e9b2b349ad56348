// Package clock is the cluster clock: a process's monotonic time (its timer) plus an offset. Objects expire by it,
// so no minority may decide what it reads. Linked servers give each other a Reading in every handshake and pong.
//
//  1. Until it is set, it shows a lower bound: the latest time that has certainly been reached, and not its wall clock.
//  2. It is set by a peer whose clock is set, or else by a quorum of sure claims that agree, or else by all the members (claim.go, start.go).
//     Most regions must bear such a time out (sites.go).
//  3. Once set, it follows the median of the set clocks. A quorum of wall clocks
//     moves it only forward, slowly, and by less than Tolerance (follow.go).
//  4. It is confirmed while it is set and undisputed. Only then does it date or delete anything.
//  5. It is unset again after a gap in the timer, or when the wall clock and the timer part.
//  6. No wall clocks step it forward while it runs, or once it has left an outage out: it is unset until an operator's word (leftout.go).
//  7. After a shorter gap, or a peer's stamp that is ahead, it stays set, but is unconfirmed until its peers have been asked again (late.go, stamp.go).
//
// A reading has been on its way for an unknown part of a round trip, so it gives an interval, as in
// NTP. The clock moves only when it is outside the interval of the median, and only to its edge.
// Noise therefore moves nothing.
//
// Every now is a reading of the timer, and every offset is from the timer to the time since 1970.
// journal/clocks.md has the reasons, and spec/clock.pml, spec/regionclock.pml and spec/claims.pml are models.
//
// # What the cluster can rely on
//
//   - A server takes the time from a peer that has it. If none has, as after a power cut, it takes it from machines' clocks that
//     agree within a second and are a majority of most of the default space's shards. Most of the regions that have shards of
//     any space must agree too, each by most of its machines, and so must half of all the machines that are running. Half of the
//     regions, each by half of its machines, will do if that is most of the machines that have shards. The servers break a tie.
//   - So a minority of wrong clocks expires nothing early, whatever is cut off, frozen or restarted. Clocks that go wrong in a
//     running cluster move nothing. If all of them pass its time, or every machine is suspended, an operator must confirm the step.
//   - Once the time is confirmed, a wrong clock fails no update, even if the cluster clock jumps forward during a retry.
//   - A server whose clocks have stopped for over a second learns that from the answers to its next call, and dates or judges no
//     object by them, however the write is retried. A transaction or a write with a time to live ends as outcome unknown if its
//     server finds a peer's time that far ahead meanwhile.
//   - The cluster clock doesn't go back when the servers restart, and the outage counts. While it makes up a fraction of a
//     second, it runs a thousandth fast.
//   - If it leads the machines' clocks, because they were once ahead or are now slow, the outage can't be measured. It then
//     resumes from the last time that any shard used, and objects go later by the outage.
//
// While the time is in doubt, updates of objects with no time to live go on after 4 s, except at a server whose time its peers
// dispute.
//
// Not promised: No rule (journal/clocks.md) can tell every wrong clock from a right one.
//
//   - Objects expire early, and a lock can have two holders, if a wrong time is believed. That takes such a majority of
//     agreeing clocks at a cold start, or an operator's word. Relays that have yet to start have no say.
//   - If most clocks are slow when the cluster stops, freezes or is suspended, it leaves that outage out. From then on, if the
//     wall clocks pass it during another outage, the time is in doubt until an operator confirms it. That word
//     ends lives early by the step.
//   - If both of a machine's clocks stop or leap by up to a second, or drift by up to five behind a cut, an expiry can move by as
//     much before its peers correct it. So it can after a longer stop if the peer that checks the date stopped too, lacks the
//     time, or is of release 0.4.
//   - The cluster clock goes back if every clock was ahead and is set right during a long outage
//     (journal/bugs/lead-clock-goes-back.md), on an operator's word, or if a lead's last servers leave while the time is in
//     doubt. Objects then expire late, and updates of those that expire before the time that it had reached need every member
//     (journal/bugs/horizon-ahead-refuses-updates.md).
//
// # Dating a write
//
// Expiry goes by the cluster clock, which the servers agree on (journal/clocks.md). A server whose time the others have not
// confirmed dates and deletes nothing, and leaves updates to another. If that lasts, it takes those that meet no expiry. Messages
// carry a stamp of their sender's time, which shows a server that its own clocks have stopped. So a date is checked
// (journal/bugs/wrong-timer-moves-expiry.md) before it is stored: a member casts no vote for a guess whose date is over a second
// old, until its coordinator has heard a stamp. An update is dated after its read. A place's sequencer may read nothing. So it
// offers (journal/place-offers.md) a proposal that depends on its clock, and votes for it only after an answer. A member accepts
// an old offer only after that vote. A server that starts or wakes takes the time from a peer. If none has it, each claims
// (journal/clock-claims.md) its wall clock plus the lead that it last saved, and a quorum of claims must agree. Where wall clocks
// may have been set meanwhile, as with any lead, every member must be heard.
//
// # Why the time is in doubt
//
// docs/runbook.md has the remedy for each of the reasons that status gives. In a large cluster, three servers gather the clocks.
//
//   - too few servers: Servers have started or woken, and none that kept running can be reached.
//   - the clocks disagree: Enough servers have started, but their machines' clocks are over a second apart. Each logs its own. Or a
//     few servers have a time that the others' clocks don't bear out.
//   - different times: A machine's timer ran fast or slow, and too few others are up to outvote it. Or this server ran on, and
//     those that have started can't account for its time.
//   - the clocks have stepped: The machines' clocks have passed the cluster's while it ran, or after it had left an outage out.
//     They were set forward, or the machines were suspended or stopped.
//
// A restarted server that hears just one other also waits if either's clock is slow, and the other may wait with it. A clock that
// was seen to be fast counts only if another bears it out. A home that is cut off keeps its time, unless all its servers restart,
// or one does with a slow clock and the rest are no shard's majority. A recovery finds the time if two or more running servers'
// clocks agree.
package clock
