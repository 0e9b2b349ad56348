# A lost proposal was slow to be written off beside members that missed it

**Fixed.** Failed calls. In seeds 7000201923, 2400016302 and 2400020239 at `a7246072`, no space could be made for over a minute.

The catalogue's last proposal was damaged on a majority of five members, and the rest had a readable older one. Writing it off needs a tombstone GC, for its fence (`update/lost.go`), and no GC ends while the members differ.
A member takes the tag alone once a majority has told one gather that it can't read it. Two things kept that from happening:

- Each of a GC's pulls was a gather of its own, so none heard from a majority. They are now one.
- A source waited for a repair for eight polls, however long those took. With late timers that was 4 s, by when the puller had given up. It now waits for a time.

To see that these were the causes, and not that the seeds had only taken other courses, each change was switched on in mid-run, with the shard already stuck. With either alone all three seeds still failed, and with both they passed.

Seed 771300555005 at `a7246072` has the same trace with three members: the one with the older proposal fetches from both others, and never answers the GC. With these changes added to that commit, it meets the same damage and passes.

Seed 2500129875 at `a7430c1a` had a third cause. No GC begins beside a stand-in, and with five copies a stand-in puts off its backfill for a minute, in case the plan takes its seat. It no longer does once a sequencer has asked for the fence.

Nothing here is special to the catalogue. But for a client's object a plain put ends the wait. The [mender](../dark-homes.md#a-damaged-catalogue) makes none: one that came late would undo an agreed version.
