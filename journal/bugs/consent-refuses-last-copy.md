# A newcomer that was never chosen couldn't keep a lost shard's last copy

**Fixed.** Lost data, after three members of three are gone. Found by a developer, while fixing [another bug](invitations-stop-handoff.md).

**How it showed.** A shard lost its majority in the few round trips between a newcomer's consent and its choice, or [fell silent just before the consent](consent-after-silent-loss.md). The last member drained, and there was no other server. The handoff was refused, and the data went when the leaver was killed.

**Cause.** A server has one copy of a shard. After its consent that may have a vote, since the members may only be cut off, and may have chosen it. So it can't become an orphan.

**Fix.** While a member asks it to keep its copy, such a newcomer pulls from that member (`reconfig/shelter.go`). That is the pull of a warm-up, in the same view, so it brings nothing that the newcomer might not have had when it consented.
It is no salvage: the copy keeps its consent, and a stand-in's stays incomplete. `recover` takes it in as it does any newcomer's.

**Cost.** No format or message changes. The copy is not an orphan, and is dropped if the members turn out to have chosen another. So the leaver still doesn't log that its data is safe, and goes on looking for a server that can keep one.
The pull ends two seconds after the leaver has turned to another server. It doesn't get past a value that the leaver can't read, and a former member doesn't pull at all: [those are open](former-member-refuses-last-copy.md).

**Since then** [a late merge](../last-resorts.md) has replaced that pull, and closed both.

**Tests.** `TestAStandInThatWasNeverChosenKeepsTheLastCopy` and `TestAStandInThatHasPulledGivesNoOldAnswer` in the simulator.
