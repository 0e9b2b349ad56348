# Mending a damaged catalogue drops a confirmed space

**Fixed.** Lost data. Found by an outside tester.

**How it shows.** A home whose servers have no other seat is cut off just after it has made a space. The catalogue's value and proposal are damaged on all three members, and another space is made. After the cut heals, reads of the first space's acknowledged objects give `no_such_space`.

**Cause.** `cataloguer.everyoneIn` waits only for servers that run, or have a seat in a known space. The mended catalogue lacks the space, and a later one wins its number.

**Fix.** A disk keeps the tag of a value that it can't read, and each change of the catalogue raises that tag's RMW. A catalogue's version is now at least that RMW, so it shows whether a copy includes the lost value. Members mend only from such a copy. No format has changed.
An open pledge was the first idea for a proof. But the members need not have pledged.

**Cost.** If no server that had the last version returns, the catalogue stays unreadable until an operator runs the `put-back` that `status` prints. Meanwhile no space is made, and no rebooted disk is proven.

**Test.** `TestAMendedCatalogueKeepsTheSpaceOfAbsentFounders`, with a planted bug, and `TestAnOperatorMendsACatalogueWhoseLastVersionNobodyHas`, in the simulator.
