# A burst of changes of expiry filled the disks, and those servers could not start again

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** One client set a time to live on 460 objects of 1 MiB at once. Disks that had been 60% full ran out.

**Cause.** A change of expiry stores the whole value twice, as a proposal and as a version, but it counted as zero bytes. Room is checked only when an update begins, and hundreds had begun before any disk was full.

**Fix.** A coordinator charges each update for the value that it will store, and runs 8 MiB of them at a time (`node/updatebudget.go`). The others wait in a bounded queue, and room is checked again when their turn comes.
One that has waited as long as the admission queue allows is refused as unavailable, and was not applied. Updates of up to 8 KiB never wait.

**Cost.** A server coordinates at most 8 MiB of large conditional puts and changes of expiry in the time that one takes. Part of a larger burst may be refused.

**Test.** `TestChangesOfExpiryFillNoDisk` in `test/security`, with `-full`.
