# Mending a damaged catalogue drops a confirmed space

**Open.** Lost data. Found by an outside tester.

**How it shows.** A home whose servers have no other seat is cut off just after it has made a space. The catalogue's value and proposal are damaged on all three members, and another space is made. After the cut heals, reads of the first space's acknowledged objects give `no_such_space`.

**Cause.** `cataloguer.everyoneIn` waits only for servers that run, or have a seat in a known space. The mended catalogue lacks the space, and a later one wins its number.

**Known fix.** Replace an unreadable catalogue only with a copy that is proven to be of that version. An open pledge shows that one may be missing: wait for its maker, or for an operator.

**Test.** `TestAMendedCatalogueKeepsTheSpaceOfAbsentFounders`, in the simulator, goes as far as the catalogue that lacks the space.
