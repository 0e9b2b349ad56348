# After a power cut, a damaged write that was never acknowledged displaces the acknowledged value

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** All three servers have a value. A later write reaches one disk, is never acknowledged, and is damaged there. All three reboot, and no disk goes back.
Reads of the object then fail until it is written. The acknowledged value is under `lost+found/`. No answer is wrong, and after mere kills [the write is retracted](known-lone-damaged-write.md).

**Cause.** A rebooted server [may have forgotten](../old-disks.md) the write, so its lack of it proves nothing. `KeepUnread` (`reconfig/catchup.go`) takes the tag at both healthy copies, and nothing can retract it.

**No rule for recovery can fix it.** Take two runs in which P offers W to Q, and Q syncs it and answers.

1. The power fails before the answer arrives.
2. The answer arrives, P syncs W and acknowledges it, and the power fails at once. P comes back with its disk of a moment before.

In both, W's value is then damaged at Q. Every disk has the same bytes in both runs, and no memory has survived, so the servers must do the same. The older value is right in the first run,
and in the second it is [a wrong answer that we once gave](catch-up-ignores-unreadable-tag.md). To refuse is the only thing that is right in both.

| more evidence | why it doesn't tell the runs apart |
| --- | --- |
| a witness on the disk, or on another of the machine's | A snapshot takes it back too |
| a mark of a clean shutdown | A power cut leaves none, and an old disk may have one |
| the peers' ledgers | Q's is from before P's sync in both runs |
| Q noting that it has answered | It has in both |
| P noting, before it offers W, that it has yet to store it | In the second run P's disk may be from between that note and W's sync |
| **Q noting, before W is acknowledged or read, that P has synced it** | This one does. But it is a second sync after the first, and another round trip, for every write. Reads, updates, retries and handovers would all have to carry the note. That is another protocol, which breaks the promise of one round trip. It has not been built |

**Tried: a second copy before the offer.** The two runs look alike only because Q can have W before P has. So in a prototype P synced W's value under an internal name before it sent the offer, and removed that once it had stored W or a later version.
A catch-up that met an unreadable tag looked for such a copy first. The first run then needs no retraction, since W can be finished. The second is refused as before: it has lost two copies. A write still takes one round trip, plus a sync, and its coordinator writes the value twice.

- On real processes the object was readable again, with W's value. That is a right answer, though the test below expects the older one and fails.
- 124 of 200 seeds failed, all on staged copies that stayed. Nothing removes the copy of an offer that was refused or cut short by a crash, and pulls spread it like any object. None of the 200 failed on an answer, but a seed ends at its first failure.
- By reasoning, it also leaves two ways to a lone write. P may store W and remove the staged copy before Q's sync has ended. And a write whose votes P collects itself makes no offer, so nothing is staged.

It was not kept. To finish it, staged copies need a place outside the shard's objects, a share of the disk's accounts and a model, and must stay until a quorum holds the tag or a higher one. A busy object would also write every version, and not one in each commit.
That changes the path of every write, and there was no time left to test it as that deserves. It is the most promising fix that we know.

**Tried again, and it works for this run.** [The second prototype](../staged-copy.patch) has about 70 lines.

- `sendOffer` saves the value under an internal name made of its tag, on the disk but not in the copy's index, so that no pull spreads it. The offer leaves after that sync, unless the view has changed.
- A write that succeeds removes it. After a failure or a restart it is a record with an expiry, which is pulled and retired like a page of outcomes.
- `KeepUnread` takes the value from that record before it would take the tag alone.

None of 1,000 seeds failed, and on real processes the object had W's value with no operator. It was not kept, since it adds a sync to every write and had been through no test of load, full disks or sick servers. What remains:

- The test below must accept W. `TestASecondDisplacedVersionIsSaved` and `TestStatusNamesAnUnreadableObjectAndPutsItsValueBack` make their unreadable object in this very way, and must damage the staged copy too.
- `TestAWriteOutlivesAnOfferToAMutedMember` and the scenarios' traces failed, and were not looked into.
- Writes that make no offer, and places' proposals, are not staged. A coordinator whose disk is slow or in its reserve must pass the write on. The value must not be taken without its expiry.

**Why that was given up.** An offer that waits for its coordinator's disk makes one slow disk fail calls, against a promise (`TestOneVerySlowDiskFailsNoCall`), and one that doesn't wait leaves the bug. That is by reading.
It also misses a write that is on P alone, and every proposal of an update or a place.

**Fix.** The disk that has the write can rebuild it (`store/parity.go`). Each frame of the log is followed by the XOR of its new values, in stripes as wide as the largest of them, within the same sync.
So the loss of any one value of a commit, or of any one page of its values, loses nothing. A read that fails its checksum rebuilds the value, checks it again, and writes it anew. So does an I/O error that has lasted 10 s.
The catch-up then finishes W, and reads return it. Every kind of write passes here, and the core, its messages and the format's number are unchanged: the parity lies where a start sees only padding.

**Cost.** A commit writes its largest value twice. With one large put in each commit that doubles the bytes written, and the cleaner has that much more garbage. Small commits mostly fit it in their padding. There is no further sync.

**What is left.** Damage that takes a lone write and its parity too, such as a lost file, or two values in the same columns, is the proof's case again: no copy is left, and nobody can tell whether W was acknowledged.
`status` then names the object, and [`put-back`](../putting-back.md) gives it the saved value. On a disk that is nearly full or has under 2 GiB free, the parity is one page wide, since wider garbage could fill the disk between two ticks of the cleaner.
A tester of the fix found that the parity began on the last page of its values, so that one bad page took both. It now begins a page (`TestTheLastPageOfValuesIsRebuilt`), except on such a disk, or if frame and parity fit in one page. So a commit of under 2 KB is proof against flipped bits, and not against the loss of its page.
Values that an older release wrote, or that the cleaner has moved, have none.

**Tests.** `TestADamagedWriteThatNobodyElseHadIsRebuiltAfterAPowerCut` is the first run, with the whole value erased. `TestADamagedWriteThatItsWriterHasForgottenIsNotRetracted`, in the simulator, is the second.
In `TestACatchUpTakesATagThatNobodyCanRead` the roles are the other way round: the old disk is the acceptor's. `parity_test.go` in `internal/store` loses each value and each page in turn.
