# The tests that changed after `d2bf2791`

A reader who wrote none of them read the diff of each change that its author had reported, up to `d62911c6`. It ran those that it tightened, and the planted bugs of places. It did not look for unreported changes.

## Looser

| change | verdict |
| --- | --- |
| `4dc5a2ef` left out a scene in which a cut-off coordinator's put ends as unknown | **It hid a regression.** The scene was never committed, and 2,700 runs of guesses at it missed the case. A cut of 1.6 s has it: with no clock wrong, a put with a time to live can't be retried, where it could before. [Fixed](../bugs/forgetful-leaver-counts-twice.md), and the scene is **restored** |
| `slowLinkStays` and `answerUntil` ask which server the client uses, and no longer count a hello | Needed, as a standby says hello. But a client that left and came back passed, and so did one that moved just before the time was up. **Tightened:** the other server must get no call, and the last look comes at the end. Nothing bounds needless standbys there now |
| The oracle of logs requires no sweep while a clock is behind the place's revision | Any server's clock excused it. **Tightened** to the shard's members, and 2,000 seeds with logs fail no such check. The delay itself is the product's: after a wrong clock, trimmed entries can stay on disk until that time comes |
| Seeds with logs copy at 800 bytes a second at least, where they drew 200 | **Looser:** a change of workload, and the slowest copies no longer meet logs. Kept, since the other choice is longer limits on progress for every seed. 800 still counts as slow |
| `TestARegionThatTurnsSlowFailsNoCall` fails hard, behind `-starved` | Stricter when it runs. CI didn't run it before and doesn't now, and `./test.sh open` no longer does. Only its two unit tests guard the fix |

## The oracle of recoveries (`58ea73e9`)

It now lets a call find a version that no heir holds. **The old rule was wrong, and the new one is no looser than it must be.**

- The call must have begun before that recovery. Any later one fails as before.
- Each step from that version to an inherited one must have been seen, and `checkCounter` has by then required that each follows from the one before. Tags leap at a recovery, so no later version can fill a gap in the run.
- A call still can't end below what a client had been told when it began. That is another check, which is unchanged.
- A second recovery can't widen the exception: a version that is given up keeps its count of calls, or loses it.

The seeds still catch the planted "a sequencer adopts a version from before a recovery", though the first catch is by another check. Running that found [a real bug](../bugs/outdated-proposal-revives-deleted.md).

## As strict, or stricter

| change | verdict |
| --- | --- |
| `BusyFrames.cs` | Stricter: no answer may miss its frame |
| `outrunServerIsTriedAgain` | As strict. It has the same 7.5 s, and fails after five slow set-ups where it went on for ever |
| `TestADrainsChunksWaitForRoomInACommitAndThenAllArrive` | Stricter: it can't pass without having judged a held chunk |
| `refusedFollowersWait` | As strict for the new rule. The old order is in `putWithIdleFollowersIsRetriedWhole`, which allows two more retries as followed, since it can't see when the refusals were taken in |
| `TestCopyingExcusesNoThinLinkForLong`, `TestWhatALateServerIsJudged` | Stricter, with 3 s for ten minutes. The excuse now needs real copying, and a new row keeps it for empty shards |
| `TestTheShippedStoreCallsFsync`, `TestALargeCommitIsAtomic` | As strict. The first still requires a reused file, and fails the sync of that very one |
| `TestNoEntryIsLostRepeatedOrOutOfOrder` uses `history.CheckLog` | Stricter. Each old check has its counterpart: a writer's order, a refused append, an acknowledged number, and the followers' entries. It adds real-time order and the log's length |
| The oracle of places accepts a tombstone that was collected before its place restarted | As strict: only that very tag, which had been stored before |
| The oracle of logs passes over the id of a log with no entry | The old rule was wrong. No reader is told such an id |
| `TestClientStandsApart` allows `core/logs`, and the core may import `hash/fnv` | Wider by one package each. Both are pure |
| `everycall` makes 380 calls a scene, for 300 | About as many of each old kind |
| `SetRegions` joins `MoveSpace` in two lists of exceptions | Right: it takes a space's name, and shows no object |
| Two fake disks clone what they are lent; `gcPercent` has another argument; mutants' quotes; the plaza's second space in `pages.test.js` | No check is weaker |

## The first reader's own, and later changes

Another reader read these diffs, and ran none of their planted bugs. Most are for [offers](../place-offers.md).

| change | verdict |
| --- | --- |
| `TestARetryInAPlaceFindsNothingThatAStoppedClockKeptAlive` | Stricter. It was an expected failure that any failed retry satisfied. Now the retry must succeed and find no lock, in 36 cases, and a read must agree |
| `TestAServerWhoseClocksStoppedShowsNothingOverdueInAPlace` no longer accepts `misdated` | Stricter. `…OwnsUpIfItsOfferWasAccepted` covers that answer, by forging an offer's date |
| `loseVotesTo` and `renewAtTheFarCopyAlone` (`13399d53`) also lose offers | As strict: an offer carries the proposal that those scenes must lose. But no user of `loseVotesTo` can now lose a `Propose` and keep its offer |
| The oracle of places fails a vote that isn't synced; the seeds must reach an offer | Stricter: both are new checks |
| The stage of `core/update` names its messages by `Subject`, and has a place's host | No assertion changed |
| Two planted bugs' lists have wider patterns | One old bug in `clocks.txt` and two in `places.txt` may now be caught by a neighbouring scene. Each must still be caught |
| `6e5dcfd0` | A new scene, and `KeepsTombstone`'s new argument. The old assertion stands |
| `06ecaceb` | Stricter: one more fate, and a wait of zero for the others |
| `slowLinkStays`, `answerUntil`, `busyServer` (`b672881a`) and `unsweptLog` (`7ef8ef3a`) | Stricter: each adds a way to fail, or narrows an excuse |
| The oracle of recoveries forgets that a destroyed survivor was whole (`654f40b4`) | Looser, and right. It already dropped that server's versions. A fallback is allowed only once no whole copy is left, and any other whole survivor still forbids it |

## A third reader's

It read these diffs, and wrote none of them.

| change | verdict |
| --- | --- |
| `TestServersThatKnowOfNoListsNeitherDropNorFightThem` repeats a command that was refused as an unknown call (`fb5ef161`) | **As strict** about a newer server's answer: any other error, or a success with no warning, fails at once, and the wait is bounded. The old test assumed that the command stays with the server that it is given, which nothing promises. An operator in a mixed cluster can meet the same refusal |
| The short `TestThreeTimesCapacityIsRefusedAndThenForgotten` runs alone (`fb5ef161`) | **Its checks are the same, and its surroundings are easier.** Accepted: it offers three times a capacity that it measured earlier, so neighbours that come later change its workload. But that they [caused the failures](../two-loops.md#an-overload-on-one-core) is not proven, and CI no longer sees recovery from an overload on a crowded machine. The known issues now name both forms |
| `TestABackupKeepsALogThatIsMadeBesideAnOlderServer` (`268d72ad`) | Stricter. It was an expected failure that allowed an error, and now needs a backup with every record |
| `TestAHalfRestoredPlaceIsClosedUntilItIsFinished` asks again after an unknown outcome (`867e53a8`) | Slightly looser, and right: a deadline that falls during an attempt must end as unknown. The refusal and its text are still required, and a write that succeeds still fails the test |
| Clients from before spaces lose their run in `upgrade`, the test of their backups and the rule for a server without chains (`04ef5d41`) | They went with the feature. Those clients' refusal is now asserted with the real program. A server without chains can't run beside this release |
| `TestGarbageIsCollectedOnlyOnceItFillsTheRoom` (`d3b196a1`) | As strict. It compares the collector's settings, which is what it had inferred from a collection's timing |
| `TestReplacingAPrefixMakesItAsTheBackupHasIt` appends in turn (`be667ead`) | The old test was wrong: its client is `Unordered`. On real clusters, an ordered client's unawaited appends [kept their order](tokens-logs-and-merges.md) |
| `TestRedisBenchmark` has random keys, and `backlogDrains` requires absence (`c366f027`) | As strict. Both need writes that aren't merged, and now have them |
| `TestTheWindowBoundsWhatIsUnderWay` has a long `DEL` for its `MGET` | As strict for writes. The new bound of a read has its own test |
| The two tests of the time to catch up are gone | With their rule. The limit now always holds, and the conformance rule for a backlog still runs |
| `TestRedisCommandsAreAtomicThroughDeaths` shares its game with a new test, and reads the log only if anything was appended | As strict. Its own rounds always append, and now count as answered only if every command was |
| `busyFollower` lets the first page go alone | As strict. The limit is the same, and no longer depends on how many pages came in the first batch |
| Scenes take the connection that is still open, and a pong waits behind a trickled frame (`736c6a81`) | The old fake was wrong on both counts. No assertion changed. A client that dials twice for no reason passes, as it could before |
| `slowStateAfterOvertakenBatch` waits until the client changes servers (`ae8ec237`) | As strict about the state, but it now covers only the path through another server. Its author saw it fail with the old bug put back; this reader didn't repeat that |
| Fault tests wait for a server's sync before they kill it (`659d33eb`) | As strict. Their scenes need that copy on its disk, and nothing promises it of a third copy that has just been shown. No assertion changed |
| `leavingServer`, `resumption` and `slowDownload` (`736c6a81`) | As strict. A leaving server now says so in every hello, as a real one does. The handshake after the close must still resume. A ping still gets no answer until the slow frame has ended |
