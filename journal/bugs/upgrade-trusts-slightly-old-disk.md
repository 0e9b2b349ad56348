# An upgrade took a disk of a moment before for proven

**Fixed.** Wrong answer. Found by a tester of the core.

**How it showed.** As in [the larger bug](upgrade-proves-old-disk.md), but the disk had lost only its last 4 s, or only updates and votes on handovers. Its machine had not rebooted, the start was its first of a build
with a witness, and every peer that had seen it get further was out of reach.

**Cause.** The older build left no count of commits outside the disk, and no mark of a clean stop on it. Its vote file notes a write before that is synced, and notes no update.
So a disk that has lost confirmed writes looks just like that of a process which was killed before it had synced them. Both were trusted.

**Fix.** Neither is: such a start catches up before it votes, as after a reboot (`unproven` in `server/witness.go`). Only the operator can know better, and says so with `--upgrade-trusts-disk`.
The vote file can still overrule that word.

**Cost.** Each server catches up once, in the upgrade from a build with no witness. With every server up, no call fails, and `restart --all` already waited for all copies before each step.
A server that is upgraded by hand beside a dead member, without the flag, doesn't vote in their shards until that member returns, is replaced, or is named in `recover --accept-data-loss`. With three copies those shards refuse meanwhile.

**Tests.** `TestAnUpgradeDoesNotProveADiskOfAMomentBefore`. `TestUpgrade` makes its rolling upgrade without the flag. [Three tests now give it](../test-changes.md#upgrades-beside-a-dead-member-have-the-operators-word).
