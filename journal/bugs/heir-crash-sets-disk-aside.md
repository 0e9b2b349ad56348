# An heir that crashed just after `recover` set its disk aside

**Fixed.** Failed calls. Found by the simulator's [seeds with disasters](../disasters.md).

**How it showed.** The command ran at the only heir, which stopped 150 ms later. When it started, a peer told it of the forced view, and it took its own disk for one that had gone back. Its shards then had no member.

**Cause.** [The mark on each heir](given-up-disk-becomes-heir.md) must be synced before the view is forced. Other servers answer only after a sync. But if the first heir was the server that ran the command, it marked itself and forced the view in one event. No release had this.

**Fix.** That server asks itself, like any other heir.

**Test.** `TestAnHeirThatCrashesAsItRecoversKeepsItsDisk`, which fails without the fix.
