# A lost proposal delays a new space until every member is up

**Fixed.** Failed calls. Found by soaks of the simulator. Spaces that exist are not affected.

**Cause.** The catalogue's last proposal is damaged on a majority. It may hold a version that was chosen, so it is [written off](lost-open-record-stops-listings.md) only once every member has promised from behind a fence.
A member that is away must first return, or be replaced. For a client's object a plain put ends the wait, but the catalogue takes none.

| seed | at | why the replacement took a minute |
| --- | --- | --- |
| 2500378069 | `1810e601` | The seed has no heartbeats, so only the plan replaces a member |
| 17000008681 | `823d7fb8` | A survivor had forgotten the dead member's region, which then counted as dark |
| 2950037069 | `9ce92ed0` | Two of five members were dead, in a joint view. Its fill waited about 40 s for the unreadable value. Two more handovers and the fence took 9 s. Several servers' changes of the catalogue then competed for the last 2 s |

**Fix.** A lost proposal stops nothing once its ballot is closed, but the catalogue's stayed open until its sequencer was dropped. It is now closed as soon as a quorum has stored the version (`reply` in `core/update/sequencer.go`).

**Tried first.** Closing it after refusals too. A server with a slow clock then made no space: each new ballot had it submit twice, so its refusal was never certain, and it never retried with a later id.

**Cost.** Each change of the catalogue takes a new ballot.

**What stays.** If the change was interrupted, and its record is then damaged on a majority, the wait is [that of any object](lost-open-record-stops-listings.md). The absent member may have stored the version, and founded its space, so a rival could give two spaces one number. The three seeds were not replayed, as later changes have dealt them afresh.

**Test.** `TestASpaceIsMadeSoonBesideALostProposalAndAnAbsentMember` in the simulator.
