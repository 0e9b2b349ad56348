# A mistyped region was silently a new one

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** One of seven founders had the region `a\r`, from a file with Windows line endings. `status` said that the data was safe, and losing region a then stopped 72 of 256 shards. `A` did the same.

**Cause.** Placement takes each name for a region, and only commas, spaces and `=` were refused.

**Fix.** A name with a stray character is refused at the start. A server that isn't yet in the cluster stops if it sees another spelling of its region there, and none of its own.
The answer that gives a newcomer the cluster config lists the members' regions, so a dark one counts too.
At first any server in gossip counted. But gossip lists servers one by one, and still lists one that was just refused, so a refused `B` could keep a right `b` out. Now a server outside the cluster counts only against a name that the cluster lacks.
Founders don't stop, as nothing says which of them is right: `init` refuses, and names both.

A disk that was made under such a name opens with it, and with the corrected one. Nothing on it is rewritten, since peers learn a region only by gossip. Until it is corrected, the survey counts both spellings as one region,
so `status`, the metric and the alert for shards that would not survive a region's loss all show it.

**Not chosen.** Folding case everywhere would have mended such clusters unasked. But clients, metrics and emulated round trips compare names too, and all would have needed it.

**Left.** At first regions' names were not saved, so `A` was let in while all of region a was dark, if the server that it asked had started since. [They are now](../far-seat.md#regions-on-disk). A wrong letter is still a new region.
A cluster that was founded with four names goes on sizing its groups for four regions.

**Test.** `region_test.go`, in `test/faults` and in `internal/server`.
