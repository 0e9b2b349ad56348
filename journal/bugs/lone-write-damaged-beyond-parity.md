# A lone write that is damaged with its parity leaves its object unreadable

**A condition,** and no longer a known issue. Reads fail until an operator puts the value back. Found by a tester of the fixes.

**How it shows.** A write reaches one disk and is never acknowledged, the power fails, and that disk loses both the value and its parity. Reads of the object then fail. The acknowledged value is under `lost+found/`, and `status` prints the `put-back`.

**Cause.** No copy of the write is left, and nobody can tell whether it was acknowledged. [The proof, and the two prototypes that were given up](lone-damaged-write-after-power-cut.md).

**The verdict.** Two runs leave the same bytes. In one the write was never acknowledged. In the other it was, and the second disk that had it has gone back.
To trust a rebooted disk would retract the write in the first, and give a stale read in the second. So both wait. No answer is wrong, and the acknowledged value is kept.

A tester who had not written the argument checked it against the code, by reading, and found that it holds, as a choice between a wait and a stale read:

- The second run has two bad disks of three, so a stale read there would be within the letter of the promises. But the tag is still there, so the fault can be detected, and we don't choose.
- The only evidence that parts the runs is a second synced round in every write. The staged copy misses writes that are on the coordinator alone, and proposals.
- "The write and its parity" sounds like two faults. For a commit of under 2 KB, which is the usual one, it is one bad page. The conditions say so.
- [An echo that had the values](bad-sector-hides-last-commit.md) would narrow the case, and not end it.

**Test.** `TestALoneWriteThatIsDamagedWithItsParityWaitsForItsPutBack`: reads fail at every server, and the `put-back` that `status` prints restores the acknowledged value.
