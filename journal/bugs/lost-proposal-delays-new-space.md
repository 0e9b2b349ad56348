# A lost proposal delays a new space until every member is up

**Open.** Failed calls. Found by soaks of the simulator. Spaces that exist are not affected.

**Cause.** The catalogue's last proposal is damaged on a majority. It may hold a version that was chosen, so it is [written off](lost-open-record-stops-listings.md) only once every member has promised from behind a fence.
A member that is away must first return, or be replaced. For a client's object a plain put ends the wait, but the catalogue takes none.

| seed | at | why the replacement took a minute |
| --- | --- | --- |
| 2500378069 | `1810e601` | The seed has no heartbeats, so only the plan replaces a member |
| 17000008681 | `823d7fb8` | A survivor had forgotten the dead member's region, which then counted as dark |
| 2950037069 | `9ce92ed0` | Two of five members were dead, in a joint view. Its fill waited about 40 s for the unreadable value. Two more handovers and the fence took 9 s. Several servers' changes of the catalogue then competed for the last 2 s |

**Not tried.** Each of those waits guards something else. A fill could wait less for a proposal than for a client's value, but an absent member may have the only readable copy, and with it the outcomes of updates.

**Test.** `TestASpaceIsMadeSoonBesideALostProposalAndAnAbsentMember` in the simulator, an expected failure. It keeps a member away by a dark region, and requires the space to be made once that is back.
