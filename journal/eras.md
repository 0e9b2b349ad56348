# Three rules for recovery

**The problem.** About 55 losses and wrong answers in `recover`, `forget` and the handing on of last copies had been fixed one case at a time, and half were found by testing the fix before. An outside tester then showed nine more with common causes.
A merge compared tags, but a recovery forks an object's history, and an update keeps the time of its base. So a put that had been given up beat every update made since. And nothing on a disk said which side of a fork it was on.

## The rules

1. **A recovery starts an era that is on disk** ([force.go](../internal/core/reconfig/force.go)). Its heirs save the forced number, the time and a fence, and newcomers inherit them. No earlier message is heard, no earlier proposal's version is adopted outside places, and earlier retries end as unknown.
2. **Every merged version passes one gate** ([gate.go](../internal/core/rescue/gate.go)). Tags decide only within one era, if no whole copy knows the version to be deleted, and, unless a view will be forced, if a `Store` could have brought it. Other values go to `lost+found/`.
3. **Heirs are made equal first** ([level.go](../internal/core/rescue/level.go)). The forced view names only survivors.

| rule | bugs |
| --- | --- |
| 1 | [a version used twice](bugs/recover-reuses-version.md), [a late update](bugs/update-lands-after-recover.md), [a double add](bugs/update-applied-twice-after-home-lost.md) |
| 2 | [`forget`](bugs/forget-undoes-add.md), [a second recovery](bugs/second-recover-undoes-writes.md), [an old heir](bugs/old-heir-undeletes.md), [a restarted one](bugs/restarted-heir-undeletes.md), [lower versions](bugs/recover-lowers-versions.md), [five more](bugs/given-up-copies-return.md) |
| 3 | [seats for lost servers](bugs/recover-seats-lost-servers.md) |

## Options

| how to tell eras apart | verdict |
| --- | --- |
| Bounds on each copy's age, and a case for each kind of copy | Built in unreleased work. It took four rounds of fixes, and still mixed places in an orphan |
| The configuration's number, divided by the leap | A busy shard passes such a mark unaided |
| Save the last configuration before the recovery | The prototype. Rival recoveries share it, and an heir that has missed a view disagrees with the others |
| **Force a multiple of the leap, and save that** | Chosen. An heir can tell it from any of the next 65,535 views |

| how to hear every survivor | verdict |
| --- | --- |
| Pad the view with lost servers | As it was. They voted on their return |
| Pad it with made-up ids | Tried. The object stayed unreadable |
| A single heir | It drops good copies |
| **Level the heirs** | Chosen |

## Wrong guesses

The prototype ended all nine bugs, and passed the simulator. Reading it, and a tester, found these:

- It had three paths, not one gate. A tag whose value couldn't be read passed the cutoff.
- It let `recover` place a flushed put over a later add, as `forget` had.
- A copy that was given up still vouched for its own deletes, and so dropped a later set-aside disk's objects.
- That even an empty stand-in outranks a whole, earlier copy seemed a fair cost. [It emptied most of a shard](bugs/recover-prefers-scrap-to-whole-copy.md).
- It took the leap's random part from the server that was asked, so [a repeated command made rival views](bugs/repeated-recover-overrules-later-writes.md).
- It seemed fair to count [a copy without a record](bugs/recover-puts-damaged-survivor-aside.md) as given up, and to leave [older releases' recoveries](bugs/upgrade-forgets-earlier-recovery.md) alone.

## Costs

- Records and pages have new fields, so the upgrade from `a7246072` [stops the cluster](bugs/recover-hangs-in-rolling-upgrade.md).
- Each further heir costs two whole transfers of the shard before it serves. Equal copies are not skipped. That has not been measured.
- An update of a plain object that survives only as a proposal is lost.

`leftout.go` and the exception for pairs in `Config.Disproves` stay, since older disks have recorded no era.

## What is checked

`spec/eras.pml` has the three rules for one object, with atomic merges. `TestRecoveryAfterRecovery` loses a majority four times in each seed, with sleepers, drains and restarts. Its seeds catch planted bugs of the first two rules.
Comparing tags across a recovery failed 7 seeds of 300. The default 40 once missed that, so a planted bug gets up to 1,000.
Those seeds have no collections, old disks or transactions. [Seeds with disasters](disasters.md) have, and catch planted bugs of every rule.

A disk that went back to before a recovery [took itself for an heir](bugs/given-up-disk-becomes-heir.md), so heirs are now marked.
