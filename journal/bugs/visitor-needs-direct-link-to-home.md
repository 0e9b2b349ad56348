# Across one cut link, visitors could not write a place or read it whole

**Fixed.** Failed calls. Found by an outside tester. [A fix](unchosen-renewal-outlives-home.md) brought the first half.

**How it showed.** A visitor's region and a home could not reach each other, and both reached the far copy. Gets went through that. But in a space with transactions and `--survive region`, 10 HTTP puts of 10 failed. So did `GetPlace`, in any space with a home.

**Cause.** Two, though they had looked like one.

- A far copy sequences no place. Unless it already followed a sequencer it answered *moved*, and the relay could reach no other member. So busy places worked, and quiet ones did not.
- `GetPlace` and a place's watch take a quorum's index, which the relay gathers itself. It needed its own links to a majority.

**Fix.** The far copy submits the update to each member at home in turn, and that one sequences it or names the sequencer (`memberAtHome` in `core/update/exposure.go`). The far copy still makes no proposal.
A relay that is no member, and suspects a majority, also asks one member to gather the index (`relay` in `core/node/index.go`). That is the same indexing, begun later, so its invariant holds.

To have a member gather every index would be less code, but would put a hop and a second copy of each page into every `GetPlace`.

**Cost.** Such an index calls no version agreed, so each new one is read. If a home is cut off from its far copy too, a visitor's write that comes before the far copy suspects that ends as unknown, where it was refused.
A member of an earlier release refuses the new request, and the call fails as it did.

**Tests.** `TestAVisitorThatReachesOnlyTheFarCopyWrites` and `TestAVisitorThatReachesOnlyTheFarCopyReadsAPlace`.
