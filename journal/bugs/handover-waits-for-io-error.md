# A handover waited without limit for a value that gave I/O errors

**Fixed.** Crash or hang. Found by a developer.

**How it showed.** In the simulator. One disk refused a value, its other holder was dead, and the third member had missed it. The drain of that third member, whose disk was sound, had not ended after five minutes.

**Cause.** Only a catch-up was told that such a value is unreadable. A fill got no answer, since [an early fix](passing-eio-drain-loses-data.md) that called the value damaged had lost data.

**Fix.** After 10 s of errors the store tries [its parity](lone-damaged-write-after-power-cut.md). If that fails, a newcomer or a stand-in is told what a catch-up is told (`loadForFetch`), and takes the tag alone after its usual wait.
The worn disk still doesn't call the value damaged. So it supplies it if the error passes, and its own drain waits for that.

**Cost.** A shard can now move on without a value that only a former member has. That server says that it can't be wiped.

**What is left.** A record of an update, the catalogue and a version under `lost+found/` are still waited for. A tag alone of one of those may be given up, and the error may pass.

**Test.** `TestARefusedLastCopyStopsNoDrainOfAnotherMember`. `TestRefusedReadsInAStorm` passed 1,000 seeds.
