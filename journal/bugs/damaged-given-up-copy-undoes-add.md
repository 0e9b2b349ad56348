# A put from behind a cut undid a later add, once its copy had lost its record

**Fixed.** Lost data. A tester found it on real processes, while attacking [the fix before](recover-puts-damaged-survivor-aside.md).

**How it showed.** `recover` gives up two servers that run behind a cut, and they then take a put of 100. The recovered shard adds 5 to 10, and loses its majority again. One of the two returns with a damaged checkpoint.
After the second recovery the object was 100, and nothing was saved.

**Cause.** In a copy without a record, a tag that is later than the recovery passed for a write of the recovered shard.

**Fix.** It gives way to an update that is shown to be later, as [a flushed put](forget-undoes-add.md) does. If the put is the later of the two, nothing tells it from one that the survivor missed. It is then served, and the update's value is saved.

**Test.** `TestAPutFromBehindACutLosesNoAdd`.
