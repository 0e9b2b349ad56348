# After an outage, a place with many expiring logs served no call again

**Fixed.** A hang that outlasted restarts. Found by a tester of logs.

**How it showed.** A place had 1,200 logs with 900-byte names, and an outage outlasted their entries. Afterwards none of its objects could be read or written, while `status` said that the data was safe. Servers logged `malformed message: bad value`.

**Cause.** A sweep has the head and a tombstone of each log that is being swept. `maySweep` bounded those logs for clients' commits, but an expiry added any number. The proposal passed the 1.5 MiB that a peer takes. Its sequencer had stored it first, so that member's promises were dropped too, and the next sequencer did the same.

**Fix.** No proposal is stored that can't be sent (`core/update/oversize.go`, `log.go`).

- An expiry adds a log to the sweep only while a client's commit could. The entries of the others expire singly.
- A sweep takes only the room that its proposal has left.
- A sequencer that still finds its commits over 1.5 MiB stores nothing, and gives up its ballot. It doesn't panic, since each successor would too.
- A member that has such a proposal on disk promises with its first 1.5 MiB of commits. The rest were in no message, so they were never chosen. That brings stuck places back once their servers are upgraded.

**What else was considered.** Peers could simply have taken larger values. But each attempt of a stuck place [added another sweep](long-cut-after-trim-stops-place.md), so its proposal has no bound, and a frame has 8 MiB. To drop only the sweeps would undo some that were chosen.

**Cost.** A peer now takes values of 2 MiB, so that the commits which are kept fit beside their outcomes. In a place that comes back, retries from before end as unknown, and a log whose head was only in the dropped commits is swept at its next step. A plain call gains one comparison of a length.

**Tests.** `TestLogsThatExpireInAnOutageKeepTheirProposalsSmall` and `TestAPlaceWhoseProposalsCannotBeSentComesBack`. Every seed of the simulator checks the size of what is stored.
