// Package rescue holds what runs only after a disk is damaged or a shard has lost its majority.
// A healthy cluster never enters it. It drives package reconfig, which knows nothing of it.
//
// After damage to a value, a copy keeps its vote. It fetches the value again (repair.go), or
// gives the version up if it can show that the write never finished (retract.go).
//
// A shard without a majority can't be handed over. A server that drains therefore has its copy
// merged into an orphan on another server (handoff.go, salvage.go, merge.go), or as a last resort
// into a member's copy (late.go). The orphan is dropped if the majority returns (probe.go).
// Otherwise an operator restarts the shard from all
// that is left (recovery.go), which is the one step that may lose acknowledged writes.
// What a copy that it left out has is saved under other names (overruled.go, included.go, leftout.go).
// A copy without a seat hands on the versions that it has saved (saved.go).
//
// Whatever changes a shard's record is in reconfig: orphan.go and amnesia.go.
//
// # Orphans and late merges
//
// Such a shard can't agree on a handover, so a draining server hands its copy to another server, which keeps it as an orphan.
// What a newcomer has copied becomes one too, if it gives up or restarts. An orphan never votes, is handed on before its own
// server's drain ends, and is dropped only when a quorum of its shard has answered again. A keeper that runs out of room is
// passed over. Under --survive region, a copy from outside the home needs a keeper outside it.
//
// If no server can keep an orphan, the last resort is a late merge: a member or a newcomer takes the copy into its own, and saves
// under lost+found/ what it can't safely put in place. A recovery puts those in their places. The draining server hands the copy
// on again when another server appears. It doesn't call its data safe if a value was saved so or couldn't be read, or if the
// taker is draining too or has yet to catch up after a reboot.
//
// No drain ends until a server that stays has joined. A draining member votes until the majority returns or recover has run.
// recover merges every surviving copy into an heir on a server that stays, and levels the other heirs with it.
//
// # A value that no member can read
//
// A disk keeps parity (journal/bugs/lone-damaged-write-after-power-cut.md), from which it rebuilds any one new value of a commit,
// or one page if it is nearly full or has under 2 GiB free. A commit of under 2 KB shares its page with its parity. Beyond that,
// the server's log names the object, and one of two things happens.
//
//   - If a majority of the members has only older versions, not counting that server or any that has rebooted since, the write
//     was never acknowledged or read. (Of four members, two are enough.) The server retracts it within seconds, and the object
//     has its earlier value. A shard of just two members that a release up to 0.3 recovered retracts nothing.
//   - Otherwise, as always after a power cut, reads of the object fail until it is written or deleted, a server with the value
//     returns, or an operator runs put-back. They never return an older value. That is so even if the write was never
//     acknowledged, since nothing shows that. One bad page under a small commit is enough. theseus status prints the command,
//     which then loses nothing. put-back gives it the last value that was saved from before, with its expiry and a new version.
//     It acts only if every member answers, none has the value, and the object is still at that version.
//
// Those who need the value wait as follows.
//
//   - A handover: 30 s, or up to 90 s if a member is starting; 10 s for an I/O error; copies the tag alone. It waits on through
//     I/O errors for an update's record, or a name under lost+found/.
//   - A server that catches up after a reboot: only for an I/O error, 10 s; copies the tag alone.
//   - The drain of a server whose disk gives I/O errors: until they pass, or the object is written or deleted; hands the value
//     on.
//
// Whoever copies a tag alone keeps the older version as lost+found/NAME.VERSION.N.N, even if it can't read that
// (journal/bugs/two-bad-sectors-stop-catch-up.md), or a delete as an empty value under lost+found/deleted/. A server that was
// replaced meanwhile hands back the value, and any version that it has saved, before it drops its copy. If it returns without the
// write and has not rebooted, the object has its earlier value again.
//
// The record of an object's last update is kept for ten seconds. If no member can read it, a retry of that update ends as
// unknown. If the object was busy, or the next ballot is interrupted, the update may yet take effect. Further updates then fail
// or end as unknown, and so do reads and listings once its time to live is over. A later plain write or delete ends that at once.
// Otherwise the members write the record off (journal/bugs/lost-open-record-stops-listings.md) within tens of seconds of all
// being up or replaced.
//
// # What a recovery keeps
//
// Each such shard then starts again from the newest values on any running server, or empty if there are none. That includes
// members, newcomers, former members, set-aside disks and orphans.
//
//   - No surviving copy is thrown away while the operator decides. A draining server hands its copy to one that stays, and logs
//     that its data is safe. If it is then killed, recover still finds all that it had.
//   - If it has had to use a last resort, it doesn't log that. Killing it then may lose the deletes of a set-aside disk, or of a
//     place with transactions.
//   - recover hears from every running server. It refuses while one that they know to hold a shard, or a lost shard's only
//     orphan, is neither running nor named.
//   - A copy that a recovery has left out is kept until its server hears of that. Each value that the shard neither has nor has
//     overwritten is then saved as lost+found/NAME.VERSION, with its expiry. If a shard of --survive region has no member up in a
//     second region, and the value's place is held back or the far copy is down, it is saved under lost+found/held/{}/, which is
//     outside that place.
//   - recover prints a theseus copy-back command for the values that it leaves in doubt, up to 20 in each space. That keeps the
//     expiry, and overwrites nothing unasked. A copy that is damaged, old or far behind may not show whether an update's object
//     had been deleted. The object is then left out, even if it was live, and saved as lost+found/in-doubt/NAME.VERSION.N. A
//     write on such a disk is saved there too if an earlier recovery may have given it up, and the object keeps the other copies'
//     value. A delete of that kind is lost. This takes a recovery by a build up to f84ebdee, or two disks that have both lost the
//     shard's record.
//   - A value that a survivor can't read costs only that object. A disk that gives I/O errors is kept, and its drain waits, until
//     the value is handed on or the object is written. So is a set-aside disk whose bad sector may hide whole commits, which are
//     missing meanwhile. A disk repeats each commit's names on another page, so that a recovery can name what a bad page has
//     cost. It may not have done so while it was short of room, or for its last commit before a crash. If such a commit reads
//     back wrong with no error, it passes for a write that never finished. So does a value that is damaged beyond its parity, at
//     the end of a file of the log or in a commit that spans two.
//
// After a recovery:
//
//   - Later writes are as safe as any. The lost servers have no seats, and each new member starts with all that was merged.
//   - A write that was given up undoes no later one, whether its server returns by itself, or in time for forget or another
//     recover. Its value goes to lost+found/.
//   - An update that a read shows to be lost stays lost. One that is still being retried takes effect at most once, and may end
//     as outcome unknown. So may one that is made in the next 12 s, if its client has to retry it. So may one in the 12 s after
//     any later start of the whole cluster. Updates are refused until the time has been confirmed once.
//   - New versions are above those that the merged copies had, or had deleted. Updates don't use a lost version again.
//   - A server that reboots while it has a shard's only copy serves it again only when recover names that server, or it hears of
//     later members.
//   - Two recoveries of a space that knew nothing of each other are rivals, as when a snapshot has forgotten the first. Neither
//     overrules the other: their servers halt when they meet, in every space, unless one side is serving and the other has just
//     started. The side that you then tell to give way counts as named, in those spaces alone. If each side has made a space, it
//     also loses its new spaces, and sets its disks aside. A repeated recover is a rival if the survivors have changed or
//     restarted, and never heard of the first. Each ends any other at a server that it reaches.
//   - If no whole copy survives the next loss, copies from before the recovery supply the names that no later copy has a record
//     of. Set-aside disks may not.
//
// Not promised:
//
//   - Writes that only the lost servers had are gone, so objects may go back or vanish, and a put that had ended as outcome
//     unknown may appear. An object may be undeleted, unless a whole surviving copy that no recovery has left out knew of its
//     delete.
//   - A recovered shard may have a single copy until it has been copied again.
//   - Named servers that are in fact running behind a cut, or are restarted where they reach nobody else, serve their old shards
//     until they hear otherwise. What they acknowledged then goes to lost+found/, unless a later version has replaced it.
//   - If a release up to 0.4 made one of two rival recoveries, or runs on a server that meets both, either may overrule the
//     other. The loser's values are then treated as those of named servers.
//   - A recovery by a build up to f84ebdee is known only from a shard's record, or from what this release has written since. If
//     damage has cost every surviving copy the record, an object that has neither gets its highest version, even a given-up one.
//     The other is saved, if any server remembers that recovery.
//   - Two recoveries from copies of one disk give out the same versions once in 65,536 times.
//   - Values that come back after a recovery go to lost+found/, so start every survivor first. That folder may also get objects
//     that had been deleted, from a copy that is old, set aside, left out earlier, damaged or silent just then.
//
// # Places that are held back
//
// A place is held back if no member can read its last second of writes, which one damaged disk can cause after a power cut, or if
// a recovery can't prove it to be as it was after some transaction. A survivor that was in step is proof, as is a far copy of
// --survive region that was not being replaced, except in the first seconds after an upgrade from release 0.3. If the far copy
// has rebooted or drained, or servers of two regions are lost, a place that had a commit under way is held too.
package rescue
