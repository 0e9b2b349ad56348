# An interrupted `space move` undid a later, confirmed one

**Fixed.** Wrong answer. Found by the tester of operators' tools.

**How it showed.** A move to region b hung at a server that was cut off, and got Ctrl-C. A move to c succeeded at another server. The cut healed within 15 s, and the space went to b.

**Cause.** The change went on without its caller, and each try read the catalogue afresh, and so swapped on top of the later move.

**Fix.** A move or a creation is withdrawn when its caller goes, as [a change of copies](ci-interrupted-change-of-copies.md) is. A swap that is already on its way requires the version that it read, and so can't follow a later one.
The server may not see its caller go. So a move that has taken 2 s, or has lost a swap, also gives up if someone else has moved the space elsewhere since it began.

**Cost.** Of two moves at the same time, one may now fail.

**Test.** `TestAnInterruptedMoveOfASpaceIsNotTriedAgain` and `TestAnInterruptedMoveOfASpaceUndoesNoLaterOne`, with a planted bug for each half.
