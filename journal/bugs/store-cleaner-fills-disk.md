# Deleting from full servers killed them, and they could not start again

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** Each of three servers had one slow sync during a load, and later filled up. Deleting one object in 16 stopped all three, with less room than a start needs.

**Cause.** A segment ends only between commits, and a commit can be over 100 MiB. The reserve allowed for cleaning a segment of 8 MiB. The cleaner moves a whole segment before it frees anything, and never looked at the free space.

**Fix.** The reserve has room for the live bytes of the fullest segment. The cleaner chooses only segments that fit, and leaves off if other writes take the room meanwhile.
And writes wait while the changes that are queued for the disk reach into the reserve, since fullness is judged only after a commit.

A store still stops, and won't start, with under 24 MiB free. These rules keep it from taking that last room itself.

**Cost.** After a burst, growth is refused sooner, by the size of the largest commit, until its segment has been cleaned.

**Tests.** `TestDeletingFromFullServersStopsNone` in `test/security`, with `-full`, and `TestTheCleanerWaitsForRoomToEmptyALargeSegment` in `internal/store`.
