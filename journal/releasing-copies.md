# When a copy may go

## The problem

An outside tester lost acknowledged data in seven ways that had one cause. A copy was dropped, cleared for wiping or left out of a recovery on the word of something other than a disk that had its data.

| what was believed | bugs |
| --- | --- |
| gossip, or a new view | [a newcomer's drain](bugs/newcomer-drops-last-copy.md) |
| a missing record | [a newcomer's restart](bugs/left-out-copy-dropped.md) |
| that a leaver is no use | [two drains](bugs/draining-server-takes-no-last-copy.md) |
| a quorum in the home | [a far copy that was handed on](bugs/handed-on-far-copy-dropped.md) |
| a seat | [`status ID`](bugs/wipe-cleared-before-far-copy-caught-up.md), [`recover`](bugs/recover-skips-voted-out-far-copy.md) |
| a timeout | [the lag](bugs/far-copy-lag-hides-unfinished-handover.md) |

Each place that dropped a copy had its own test.

## The rule

A copy's gaps are on its disk and in the view, and only other disks' answers release it.

- **One test.** `mayDrop` (`reconfig/release.go`) wants a quorum's answers since the copy last took in data, and nothing unsaved. With a home, members must have been refreshed in the copy's region, or in two. The one function that drops a copy asserts it.
- **Marks** (`reconfig/marks.go`). A far member that may lack what a former member kept is marked as a stand-in, until it has pulled from a majority. The mark names those former members. A stopped server can't be asked, so `status`, the lag and `recover` go by the marks.
- **Sifting** (`reconfig/sift.go`). A kept copy may be on the only server that can be the far copy. It gives up each version that no member of a majority has, and goes on as a warm-up.

## Options

**For an orphan that is in the way:**

| option | result |
| --- | --- |
| Keep it | Under `--survive region` every write fails for good. A tester showed that for [two](bugs/outdated-far-copy-blocks-its-seat.md) [kinds](bugs/unfilled-far-copy-blocks-its-seat.md) of former member |
| Drop it, and copy afresh | Every write is in one region for as long as the copy takes |
| Resume it if it is from this view, and otherwise drop it | The prototype did this. Any change of view opens the window again, and the vote rests on the ages that the orphan's sources have claimed |
| Keep two copies on one server | The store has one for each shard. Not tried |
| Sift it | Chosen. It needs no knowledge of where the orphan came from, and costs a comparison with a majority |

Sifting must replace a version, and not drop it and fetch later. An unfinished write may have overwritten the acknowledged one there. `spec/release.pml` shows the loss with `DROP_FIRST`.

**For the lag,** the first idea was to run it from the start of the warm-up. That is too little: an empty stand-in lacks writes of any age. It now runs from the change of seat while the predecessors are up, as they have the rest, and is infinite otherwise.

**Marking every newcomer** would have replaced `successor.go`, but adds a handover to every move of every drain. Not tried.

## What went wrong on the way

- The prototype still dropped a warm-up on a new view, and a stand-in that was passed over. It also dropped an orphan whose disk had forgotten that it had joined, just before that disk was set aside.
- Its mark named one leaver. Each server in a chain of unfilled stand-ins has confirmed writes that no other has, so a mark now has room for four beside the owner.
- I took newcomers for the only source of gaps. A tester showed that [a removal](bugs/recover-skips-removed-far-copy.md) and [a move](bugs/recover-skips-old-home-after-move.md) make them too. Marks are now set where every configuration is made. That marks a far newcomer in the view twice over, so two planted bugs survived until the scenes looked at its disk too.
- A keeper first turned an invitation down while it was being sifted. An empty server then got the seat, and `recover` asked for the wiped far copy, so the tester's script gave no verdict. The keeper now answers once it is sifted.

## Review of the tests that the prototype changed

Someone else wrote the prototype. These are its changes for this rule.

| change | verdict |
| --- | --- |
| The `handover` trace has one more sync | Right. It is the warm-up's record, and nothing waits for it |
| The `stand-in` trace was 1 ms later throughout | Needless. A stand-in takes no data before its consent, so it needs no such record. The sync is gone, and the trace is as before |
| The check of a consent was skipped whenever the disk had one | Too wide, as that consent might be an earlier view's. It is now skipped only in the same view |
| The oracle counts a warm-up on a disk as an orphan | Right, and stricter. But it did not see an orphan get a vote by way of a warm-up. It now allows that only after sifting |
| The operator names as many lost servers as `recover` asks for | Right. It names only disks that are destroyed |
| Planted bugs were reworded | Two were no longer caught, since each removed one of two equal checks. Both now change the one place |

## Checks

`spec/release.pml` has 7,574 states, and five planted bugs. At each drop and each finished drain, the simulator (`sim/release.go`) requires every acknowledged version to be on another disk that still existed when the server asked, and in a second region if it must be.
The lag is checked in scenes, and not in random seeds. The costs in the bugs' entries are counted from the code, and were not measured.

## What is left

- Between a far copy's death and its stand-in, the lag counts only new writes. A dead far copy looks like one that is cut off.
- A configuration in which no region has a majority marks only its newcomer.
- A nearly full server still deletes a set-aside disk once a majority has its objects, without `mayDrop`.
