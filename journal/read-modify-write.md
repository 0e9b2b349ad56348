# Compare-and-swap, add and expiry

**Problem.** An atomic register can't hold a score or an owner. Two players both owned the ball in 13 rounds of 20, and a
counter that 50 players added to reached 36 of 1,000. A read-modify-write needs consensus. Plain reads and writes must not
pay for it, there may be no leader or lease, and a retry must take effect once. One object must take 2,000 adds a second.

The code calls a read-modify-write an *update*. `internal/core/update/doc.go` describes what was built.

## What was taken from others

| from | what |
| --- | --- |
| Gryff | The last component of a tag, which only an update raises. No plain write fits between an update and its base |
| CASPaxos | Paxos on the object's state, in place, with no log |
| Multi-Paxos | One prepare serves many proposals. One decision at a time would be 25 a second at these distances |
| RIFL | Completion records, for exactly once |

## Where the acceptors' state lives

| option | verdict |
| --- | --- |
| In the object's own version, so that accepting is storing | Not built. "A quorum holds this tag or a higher one" would no longer mean "chosen", and every read and write relies on that |
| A new kind of record, with its own path through warm-up, fill, anti-entropy, recovery and packs | Not built. It would repeat most of package `reconfig` |
| A ballot is valid in one view only, so promises needn't travel | Not built. Each handover would stall a hot object twice for two round trips |
| **Two internal objects, the promise and the proposal, whose tags only grow** | Built. They travel like any object. Handovers, stand-ins and `recover` needed no change |

One object for both doesn't work. Merging by the higher tag would let a later promise overwrite an accepted proposal.

## A sequencer reads before it proposes

The plan had the accept round double as the query: an acceptor that holds a newer plain write refuses. That is one round
trip from the sequencer's own region, and it can't be made exact. Say that sequencer B accepts add X on base v, and sends it to A and C.
C refuses, because it holds plain write w. A dies. There are two histories, and B and C see the same in both:

1. A accepted X, and a reader at A saw v+1. Then w arrived. X must not be applied again.
2. w had finished at A and C before X began. X must be applied to w.

So the read comes first, and a proposal is then valid whatever else has happened. To keep that cheap, the message that
forwards an update carries its sender's tag, which is one vote of the read. With three copies the sequencer's own vote is the other.
Only updates from the sequencer's own region pay a round trip for the read.

## The answer waits until the version is stored

| option | latency from a / b / c, by arithmetic | cost |
| --- | --- | --- |
| **Answer once a quorum holds the new version** | 80 / 80 / 120 | None for plain reads, which know nothing of updates |
| Answer once the proposal is chosen | 40 / 80 / 80 | Every read must ask about undecided proposals, wait for them, and fall back on consensus. So must listings and `recover` |

The second can't reach one round trip in the sequencer's region either, for the reason above.

## Exactly once, at 2,000 a second

The plan kept each caller's last outcome in the agreed state. With 40,000 headsets that is 20,000 records in a 10 s window,
or about 600 KB in each of 400 proposals a second. Pruning a record once its answer has been sent doesn't work: the server may die
just then, and a retry that finds no record can't tell "never applied" from "pruned".

So a proposal carries only the newest records, and names immutable pages for the rest. Only a new sequencer reads the pages.
An update older than the oldest record is refused, so a duplicate can be arbitrarily late. Failed conditions are recorded too.
Otherwise a late duplicate of a put-if-absent could succeed after its caller had been told that it failed.

Ten seconds after an object's last update, its proposal is replaced by a tombstone. Until then an updated object's value is on disk twice.

## Absence

Once tombstones are collected, one member may have a tombstone where another has no record. A create needs a tag above that
tombstone. It also needs one below every plain write still to come, or the write would be lost between "absent" and the create.

| base for a create | what goes wrong |
| --- | --- |
| The zero tag | A leftover tombstone overwrites the new object, and versions go backward, which breaks fencing |
| The shard's floor | A plain write that took its tag before the floor rose can land afterwards. Both it and the create find the object absent |
| **`Horizon.Collected`** | Nothing, given two rules. Tombstone GC got a second round, in which every member catches up with all the others, before it raises this time. And no member is the first to store an absent object under its floor. We [missed that rule at first](bugs/earlier.md#a-slow-put-was-lost-under-a-create) |

A tombstone is also kept while its object has a proposal. That proposal's version may be chosen and not yet stored.

## Expiry

[Expiry](expiry.md) has its own entry. A write with a time to live is an update too, and so takes two
round trips. As a plain write it would take one, but each attempt would have to arrive at the same expiry time, or copies would differ under one tag.

## Wrong clocks

An update's id is dated by the cluster clock, which follows the fastest server. An object refuses an id that is older than an outcome that it has forgotten.
That is safe under any clock, but it cost progress in two ways. `TestAWrongClockFailsNoAdd` has both, and 120 of its 128 adders failed on `fee79af`.

| what happens | effect | fix |
| --- | --- | --- |
| A server starts with a fast clock, and all follow it | Every outcome looks old, and is forgotten. The restart has put some updates in doubt, and their retries are refused, so they end unknown | Nothing is forgotten for one window after a jump, by the monotonic clock. A server's start counts as a jump, since the wrong clock may be its own |
| All the servers later restart with the right time | What was forgotten is days ahead, so the object refuses every client until then | Each server saves a reading of the cluster clock with its time bound, and starts from that |

At first (`023284a`) the clock started from the time bound itself, less 10 s. That was wrong: every quick restart pushes the bound 4 s further ahead, so after four power cuts
objects expired 2.8 s early, with every clock right. The outside check found it (`TestRestartsDoNotHurryExpiry`).

The second fix means that a cluster clock which has once run ahead stays ahead. Nothing compares it with a wall clock: clients are told the time that is left.

Not built: recording which *intervals* of ids have been forgotten, in place of one time. An id in a gap was certainly never decided. But a retired state is only a tombstone,
and a collected one is only a time for the whole shard, so the intervals would be lost just where they are needed. Dating an update anew while an attempt is in doubt is unsafe:
that attempt may have been applied and forgotten.

One case is left. A tombstone GC within 10 s after a jump can date a whole shard ahead, and an update that was in doubt before the jump then ends unknown.

## Measured

[The runs](../results/updates.md) were on a busy machine. An add's median is 90 / 90 / 130 ms, which is the arithmetic above plus 10.
So the target of 70 / 70 / 110 at p99 is out of this design's reach, even in calm. With the scoreboard's events, p99 is about 400 / 450 / 550.

The bottleneck of that tail is the change of view. In the second of a handover, the p99 of adds was 270 to 640 ms, and that of plain writes mostly under 110.
When the sequencer dies silently, adds stall for 0.7 to 1.05 s: a timeout, and then a prepare, a read and a proposal between the two furthest regions.

| attempt | p99 of adds from region b, in the second of a handover |
| --- | --- |
| A leaving sequencer is replaced from cold (`69cba4d`) | 220 to 550 ms for other members' handovers, and about 500 for the sequencer's |
| Newcomers find the sequencer, only the well-placed member takes over from a leaver, and pages are read locally (`bd8e027`) | 160 to 540, and about 500. In one run of two, both of the sequencer's handovers had about 1,500. The load was 148, and plain writes had 400 and 860 |

The second attempt did not move the whole run's p99 by more than the noise, because the two deaths alone stall 2% of its adds. With replacements only, one every 7 s, a
later and quieter run (`334b39c`) had a p99 of 167 / 151 / 203, and 135 to 290 from b in the second of a handover. Not tried: letting a newcomer prepare while it warms.

The bottleneck in calm is the second round trip. Two things shorten it. Each row is the median of one calm run of 10 s at `334b39c`:

| | add p50 from a / b / c, ms |
| --- | --- |
| **As built** | 88 / 89 / 128 |
| The forwarded update is not a vote in the sequencer's read | 129 / 87 / 168 |
| No preference for the middle region, in two runs | 88 / 89 / 128 when b happened to win, and 207 / 167 / 168 when c did |

### The tail, traced

An add does not wait for the batch before it, and pays no prepare: a sequencer keeps its ballot, and proposes every 2.5 ms with up to 128 proposals under way.
Its two round trips are the proposal, and either the read (in the sequencer's region) or the news that a quorum has stored the version (elsewhere).

We traced the rest in the simulator, with the scoreboard's delays and an add every 5 ms from each region. The table has the slowest add from a / b / c in ms, where 84 / 84 / 124 is calm.

| event | before | after | cause |
| --- | --- | --- | --- |
| region c's member is replaced | 207 / 168 / 277 | 168 / 129 / 208 | Each change of view threw away the votes on their way. The sequencer then stored nothing for a round trip, so its reads stalled too. The tombstone GC that follows changes the view twice more, and its floor outbids the sequencer |
| the sequencer is replaced | 206 / 299 / 321 | 166 / 157 / 246 | The old sequencer dropped the answers to proposals that were chosen a moment later |
| region c's member dies | 208 / 211 / 657 | 127 / 128 / 470 | Its relays waited three round trips before they hedged. Region a took over, because b's round trip to the dead member was still on record |
| the stand-in for region a arrives | 409 / 370 / 373 | 246 / 206 / 201 | It got updates before it had heard of the sequencer, so it took over, and b took over again |
| the sequencer dies | 616 / 651 / 713 | 522 / 587 / 713 | About 200 ms to suspect it, then a prepare and a proposal at 120 each. Region c pays another 120 for a read, and 120 for the way there and back |

| attempt | p99 on [real servers](../results/updates.md#two-attempts-on-the-tail), when the sequencer is the one that dies |
| --- | --- |
| Before | 439 / 460 / 386 |
| Votes count in the view in which they were cast, after the learner has moved on (`d8f3a0d`). `spec/update.pml` always allowed that | 368 / 417 / 437 |
| A replaced sequencer still answers, a stand-in gets no updates until the view is stable, the latest round trip counts, and a suspect is hedged at once (`7580bf7`) | 257 / 298 / 280 |

One wrong guess: forbidding takeovers in a joint view made the stand-in's arrival worse (526 against 402 from region a), since it delayed b's taking back.

**The target stays missed, and the bottleneck is now the dead member itself.** While region a's member is dead, the nearest quorum is b and c, 80 ms apart. While b's is, it is a and c, 120 apart.
That lasts 1.4 s, until a stand-in has the seat, so the scoreboard's two deaths cover 2.3% of the run. An add of even one round trip would miss 70 ms at p99 whenever one of them is in a or b.

## Turns among rivals

In arrival order, the far region starved. With 50 rivals on one ball (`targets/ball`), each version was replaced before a read and a swap
from c could arrive. When all 50 grabbed at once, the region whose message reached the sequencer first nearly always won.

| order | swaps won from a / b / c | p99 of a swap, ms | of 100 simultaneous grabs |
| --- | --- | --- | --- |
| Arrival | 7.7% / 7.7% / 0.0% | 94 / 96 / 136 | 99 / 0 / 1 |
| **A member that has lost three times running gets a turn** | 5.3% / 5.0% / 3.5% | 151 / 150 / 133 | 50 / 25 / 25 |

Those are single runs on a busy machine. A turn only delays rivals' puts, so it needs no
argument about safety (`update/turns.go`). It costs a tenth of the wins on a saturated object, and nothing without contention.
A lottery among the puts that arrive within a window was not built: it would delay every contended put, and not one in four.

### The first turns were fair only by luck

`TestOneOfFiftyRivalsWinsTheBall -full` then failed with 99 / 1 / 0. At `159af20` a region won nothing in 6 runs of 12. The sequencer kept one entry for each losing member,
with the condition of its *first* loss, and counted only wins under that condition. The ball's first round is a create and the rest are swaps, so a member that had lost the create
was never passed and never due. A run was fair only if the sequencer happened to be replaced after the first round, which wiped the entries.

We then played rivals in the simulator (`sim/rivals_test.go`): 3 and 5 copies, five maps, and each member as the first sequencer. The old code starved a region in all 160 scenes
with swaps, and in 5 of 40 with a lock. Reading and those scenes found these faults:

| fault | fix |
| --- | --- |
| A lost create hid the member's lost swaps, and a member that was due to create blocked the turns for swaps | Each condition has its own queue |
| The queue was the sequencer's soft state, which is dropped after 300 to 600 ms of rest. A ball that was grabbed once a second had no turns at all | The queue is in the proposal, at ten bytes for each loser. It lasts as long as the outcomes do |
| A put was held only if it would win before its batch was applied. So a create won out of turn behind a delete, or on an overdue lock | Each put is judged just before it is applied |
| A hedged copy of a winning put counted as a second win, for the member that it came through | A repeated update is not counted, and a copy of a held put is held too |
| A wait of twice the longest round trip was too short if the due member's last put was still on its way | The wait also covers twice a quorum's round trip: 240 ms in region b, where it was 160 |
| Each absent member that was due cost its own wait | One wait serves all who are due |
| A sequencer that holds puts is silent, so the rivals' members took over. With the queue in the proposal, each then waited anew: up to 996 ms for a swap | The sequencer repeats its proposal while it waits. The same scene takes 384 |

Now every scene passes. In 42 real runs, six at a time on four cores, region a won 50 or 51 rounds, and b and c 24 or 25 each. The slowest answer took 330 ms.
The Spin model is unchanged: the queue decides only how long a message waits, and the model already lets any message wait.

## What the checks found

| found by | bug |
| --- | --- |
| the simulator, seed 11572 of 16,000 | A proposal leaves out a version that a quorum holds already. A new sequencer adopted one, applied its update to a read from before, and made a second version under the same tag. It now reads again if the state is one that it hadn't seen |
| the simulator, seed 11452, after that fix | The same, through a forwarded vote that was older than the sequencer |
| the simulator | A sequencer stopped proposing when its member remembered 128 unchosen proposals of earlier ballots |
| the simulator | Two members that retired a state at once kept renewing it |
| a reviewer | A counter that was added to more than once a round trip never expired, because the delete was conditional on the version. It is now conditional on the expiry |
| a reviewer | After `recover`, a lost version's tag could be used again for another value. The last component now leaps with the configuration's number |

I first had the sequencer refuse ids from the future. With clocks an hour apart, each sequencer then refused the time that the last had
suggested. That check is now at the client's own server.

`spec/update.pml` and `spec/outcomes.pml` have eleven planted bugs between them. The simulator has counters in one seed of four, and its planted bugs cover each trap above.
